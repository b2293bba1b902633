# Corners of transactions differed from PostgreSQL

Script: `sql/corners-of-transactions-differ`, which has the first two. Found by a tester who had not written the code, in about 2,500 random scripts that ran on both. No stored row differed.

| how it showed | cause | fix |
| --- | --- | --- |
| Replacing a view so that it no longer reads another, and dropping that other in the same transaction, gave `2BP01`, even with `CASCADE`. | The old definition runs until the switch, which comes after the commit. | Such a transaction drops the replaced views and their dependents, and makes them again under the same relations. A new change in the catalog's log makes it conflict if one was replaced meanwhile. |
| `PREPARE ...; BEGIN ISOLATION LEVEL SERIALIZABLE` succeeded. | Only statements that ran counted as queries. | Whatever PostgreSQL takes a snapshot for counts, a Parse or a Bind too. |
| In a pipeline, `DISCARD ALL` after `SHOW` succeeded, and `DECLARE` was accepted first and refused later. | Each guessed in its own way whether it was in a block. | A pipeline is one from its second statement on. `SET LOCAL` and `SET TRANSACTION` warn outside one. |
| An empty statement in a failed block succeeded. | Bind let it through. | `25P02`, also for a Describe of rows. |
| Of two racing `CREATE TABLE IF NOT EXISTS`, one got `42P07`. | The catalog's refusal went to the client as it was. | For DDL that adapts to the catalog it is a conflict. A lone statement, or a string with its commit, is run again. |

`COMMIT AND CHAIN` after a failed `BEGIN READ ONLY` stays read-only, where PostgreSQL 18 forgets the mode. That [follows PostgreSQL's manual](chain-forgets-modes.md), and stays.

**Rejected.** Dropping in a second commit, after the switch, would leave half a transaction if the gateway died. Keeping the dropped input until the switch would need tables that are gone and still read, and a replacement that can't be given up.

**Tests.** Six cases of `ProtocolTest`, and in `DdlAndWritesSimulationTest`: `ddlThatLosesARaceEndsAsIfItHadComeSecond`, `aBlockWhoseTableMayExistConflictsWithItsMaker` and `aTransactionMayDropWhatOnlyTheDefinitionThatItReplacesReads`.
All were seen failing without their fixes. Of 3,455 new random scripts of both protocols, only one kind still differed: a Bind of `EXECUTE` of a missing statement fails at the Bind, and in PostgreSQL at the Execute.

**Cost.** A view that is made again can't be read until it has filled, and its subscribers start over. A notice says so.
