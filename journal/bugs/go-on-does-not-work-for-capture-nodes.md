# `go-on` did nothing for capture nodes

**How it showed.** "The link to capture-1 closed", and views over PostgreSQL stood still until the third node was back.

**Cause.** A capture node serves the order once for each source, under that source's name. The command used the plain name.

**Fix.** It sends the order for each PostgreSQL source in the catalog. My first try named the instance on the protocol, and failed the same way:
the node names it on the calls' envelope.

**Test.** `PostgresGoOnTest`.

**Cost.** For capture nodes, `go-on` needs the controller.
