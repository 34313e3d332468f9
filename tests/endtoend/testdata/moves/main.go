// Command moves serves a program whose record has a chosen size.
package main

import "github.com/gendry-freight/reprise"

var documents = reprise.NewChannel[string]("documents")

// receiveDocuments receives one message on each of keys.
func receiveDocuments(tx *reprise.Tx, keys []string) (string, error) {
	for _, key := range keys {
		documents.Key(key).Receive(tx)
	}
	return "received", nil
}

func main() { reprise.Serve(reprise.NewProgram("receive", receiveDocuments)) }
