// Command measure takes the figures of journal/details-nat.md.
//
//	measure table   a table of pairs of NAT kinds
//	measure mesh    one large mesh: its start, barriers, an all-to-all and faults
//	measure chaos   small meshes under random faults: how long each takes to heal
package main

import (
	"log"
	"os"

	"lockstep/test/links"
)

func main() {
	links.Init()
	log.SetFlags(0)
	commands := map[string]func([]string) error{"table": table, "mesh": mesh, "chaos": chaos}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: measure table|mesh|chaos [-help]")
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}
