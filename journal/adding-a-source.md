# A built-in source for a running cluster

**The problem.** Sources were fixed when a cluster was made, so the README's own recipe made one that could never have a table.

| Option | Verdict |
| --- | --- |
| Host its log on the capture nodes, as for a followed source | No new process, and so quick. But those nodes have 128 MB beside built-in sources, and status, backups, `replace` and the gateways' witnesses all know a built-in source by its nodes. |
| **Five new nodes join** | Chosen. The membership allowed that already, and everything else then treats the source like the first ones. |

The nodes join first, and the catalog follows. In the other order a gateway would look for the source on the capture nodes, and keep that link. So a failure can leave nodes without a source.
They are not removed, since another try of the statement may be about to commit. A backup leaves them out.

Agents start what joins, but a cluster made by `up` has none. The gateway runs a hidden command, which places and starts the nodes as `apply` does. Calling that code in the gateway would have put a command's
links and the cluster's folder into a serving process, and made a cycle of packages.

Through `psql` on a 32-core virtual machine, three sources took 4.2, 3.5 and 3.2 s from `CREATE SOURCE` to their first committed row.
