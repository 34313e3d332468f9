package main

import "github.com/gendry-freight/reprise"

var notices = reprise.NewChannel[string]("notices")

func visitEntries(m map[string]string, visit func(string, string)) {
	for key, value := range m {
		visit(key, value)
	}
}

func invertMap(tx *reprise.Tx, partiesByRole map[string]string) map[string]string {
	rolesByParty := map[string]string{}
	visitEntries(partiesByRole, func(role, party string) { rolesByParty[party] = role })
	return rolesByParty
}

func sendRoles(tx *reprise.Tx, partiesByRole map[string]string) {
	for role, party := range partiesByRole {
		message := "settled as " + role
		notices.Key(party).Send(tx, message)
	}
}

func main() {}
