# A backup had a topic's rows from after its definitions

Script: `lost/backup-has-a-topics-rows-from-after-its-definitions`. A model testing the operator's tools found it.

**How it showed.** A Kafka table got a rollup and an expiry during a backup. The restored table lacked 60 of 100 rows, and had no rollup.

**Cause.** The catalog was taken first, and a Kafka source's image whenever its turn came.

**Fix.** The images are taken between the two looks at the catalog's version that already enclose the moment. If the version has moved, all are taken again.
Failing the backup if definitions have changed by its end was rejected: a long backup of a cluster with frequent DDL would never succeed.

At first the images took the first turns. A model testing that showed four of them holding the built-in sources up until their moment was gone, so each kind now has its own.

**Test.** The script, which pauses the command.

**Cost.** With over four Kafka sources, some images wait for their turn, and a change of leader meanwhile fails the backup.

**Also shown by** `promise/slow-backup-of-four-topics-outlasts-its-moment`.
