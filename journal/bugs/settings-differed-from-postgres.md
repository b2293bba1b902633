# Settings differed from PostgreSQL's

A tester who had not written the code found these, by sending the same statements to both (`sql/settings-differ-from-postgres`).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `SET LOCAL app.x`, a rollback or `RESET ALL`, `current_setting('app.x')` gave `42704`, where PostgreSQL gives `''` | An earlier map of values was put back, which lacked the name | A session keeps the names apart. A rerun of a transaction, and a trial of `set_config`, forget those that they defined. |
| `set_config` and `RESET` of a transaction's mode gave `55P02`, and `SET ... TO DEFAULT` did nothing | Only `SET` with a value knew these two settings | All three give `0A000`. PostgreSQL does so for the last two. |
| `synchronous_commit = true`, `client_min_messages = info` and `extra_float_digits = 0` gave `22023` | The lists of values were short | The first two are taken, and the last gives `0A000` |

**Test.** `SettingsTest`, and the script, which was seen to fail before. **Cost.** The names count toward a session's memory, and may take 1 MB.

**Settings that only PostgreSQL has.** One such as `transaction_timeout` gave `42704`, as a misspelt one does (`promise/unknown-setting-of-postgres-is-called-unrecognized`), since a gateway knew only its own names.
`postgres-settings.txt` now has the names from a PostgreSQL 18 server's `pg_settings`, and six that the view hides. They give `0A000`. `SettingsTest` failed without that. It costs a list that is read at the first such error.

The list was first a part of `postgres-catalog.txt`. A test compares that file with a live server, and a minor release may add a setting, so it got its own.
`current_setting(name, true)` at first gave null for these names, since clients use that form to ask whether a server has a setting. But PostgreSQL 18 never gives null for them, so it now gives `0A000` too.
Answering with PostgreSQL's defaults was rejected: `wal_level` or `shared_buffers` would describe a server that isn't there.
