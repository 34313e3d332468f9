package manual

import "testing"

const tutorialPage = "tutorial.md"

// followTutorial requires an empty module that depends on Reprise.
func (s *shell) followTutorial() {
	s.t.Helper()
	s.runSections(tutorialPage, "Write the program", "Test it", "Run it", "Release a new version", "Audit a transaction")
}

func TestTutorialWithACheckout(t *testing.T) {
	t.Parallel()
	skipWithoutCommands(t, "git", "curl", "make")
	s := startShell(t, createRepository(t))
	scripts := s.listScripts(tutorialPage, "Set up a module")
	if len(scripts) != 2 {
		t.Fatalf("the section has %d scripts, expected one for the checkout and one for the module", len(scripts))
	}
	s.runScript(scripts[0])
	s.runScript("cd '" + t.TempDir() + "'")
	s.runScript(scripts[1])
	s.followTutorial()
}
