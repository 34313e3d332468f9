package manual

import "testing"

func TestOperationsRunbook(t *testing.T) {
	t.Parallel()
	skipWithoutCommands(t, "git", "curl", "npm")
	s := startShell(t, createRepository(t))
	s.runScript("go install ./cmd/...")
	s.runSections("operations.md", "Bring-up", "Deploying", "Changing endpoints", "A stuck contract", "Restarting and upgrading", "Replacing a machine")

	// The node with the new address still has its earlier certificate.
	s.runScript(`NODE=127.0.0.16:${REPRISE_ADDRESS##*:}; systemctl() { stop_node 4; start_node 4; }`)
	s.runSections("monitoring.md", "Health endpoints")

	// The examples for other languages work with the cluster's TLS and a token.
	const environment = `REPRISE_URL=https://${REPRISE_ADDRESS%%,*} REPRISE_TOKEN=$(cat "$REPRISE_TOKEN_FILE") `
	requireSettlement(t, s.runScript(environment+"examples/clients/settle.sh curl-with-tls"), curlOutputPattern, 500_000)
	s.runScript("npm ci\nnpm run build:client")
	requireSettlement(t, s.runScript(environment+"node bin/clients/settle.js typescript-with-tls"), typeScriptOutputPattern, 1<<53+1)
	s.runSections("operations.md", "Backup and restore", "Stopping")
}
