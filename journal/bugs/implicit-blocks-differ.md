# Three commands treated a query of several statements otherwise than PostgreSQL

A tester who had not written the code noted these.

| how it showed | cause | fix |
| --- | --- | --- |
| `DISCARD ALL` ran in such a query, and its settings came back if a later message of its pipeline failed. | It was part of the open transaction. | It gives `25001` there, and otherwise commits at once. |
| `SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE` left a failed block, where PostgreSQL is idle. | The block began before its modes were refused. | The modes come first. |
| `SET ...; DECLARE ...` got `25P01`. | Commands were not counted as statements. | The session knows that such a query is running. |

**Test.** `ProtocolTest`, against PostgreSQL. **Cost.** None.
