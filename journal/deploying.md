# A program of your own on Lambda

The root package imported the lab, for its default platform and for `Serve`, so every function had nftables in it. And the zip
came from a make target, which could build only what lay in this tree.

| Question | Chosen | Rejected |
|---|---|---|
| Keeping the lab out | `lab.Local` and `lab.Hosts` are in a package of their own. `Platform` has exported methods, and a job must name one | A build tag, which leaves the import, and makes the function another program than the one that was tested |
| Starting the lab's own processes | `lab.Serve`, in place of `lockstep.Serve` | An `init` function, which would run a supervisor before `main` without a word in it |
| The command | `lockstep deploy` builds, packs, and replaces a function's code or writes the zip | Making the stack too, which is CloudFormation's work |

We took the lab for most of the 32 MB of `examples/primes`. Without it that has 30. Leaving out the symbols and Lambda's RPC interface,
as the make target did too, brings it to 14, and the zip to 5.5.

The function for joins still links the lab, because it is the `lockstep` command, which the submitting machine copies from it.
