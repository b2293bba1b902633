# A revoked `pg_control_system()` stalled a source

**How it showed.** It was a suspicion from reading the code, which a script confirmed. After `EXECUTE` was revoked the source went on until its server restarted. Then its views stood still, and reads of its tables waited.
The guess that it stalled without a word was half wrong: the source showed `streaming`, but each view said that the primary "doesn't answer", with the server's "permission denied".
`CREATE SOURCE` gave the same words as "could not connect".

**Cause.** The capture nodes do without the function, as the manual says. The probe and the check of prerequisites called it regardless.

**Fix.** If the role may not call it, the probe asks a WAL sender for the identifier, and requires that the sender's server was started at the same microsecond as its own. The timeline and the readings still come from the one connection.
`CREATE SOURCE` and `ALTER SOURCE ... SET` still refuse such a role, since without the function Freshet can't tell a database from its namesake. They now give `55000` and the `GRANT` to run.

**Test.** `PostgresEvidenceTest.aSourceGoesOnOnceItsRoleMayNotAskForTheSystemsIdentifier`, whose read timed out without the fix.

**Cost.** Two more queries when the probe connects, and one for each description of the tables. Without the privilege, a WAL sender for an instant.
