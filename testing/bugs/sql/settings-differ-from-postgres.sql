-- P82 (SET, SET LOCAL, RESET and set_config work as in PostgreSQL), and P72. No fault.
-- 1. In PostgreSQL an application's setting, once it has been set, stays defined as '' for the session. Freshet forgets it at the end of a SET LOCAL,
--    at a rollback and at RESET ALL: current_setting(name) and SHOW give 42704, and current_setting(name, true) gives NULL.
--    Cause: Settings.endTransaction and resetAll put back a map without the name. Control: a plain SET and RESET of one name agree.
SET app.control = 'x';
RESET app.control;
SHOW app.control;
BEGIN;
SET LOCAL app.tenant = '7';
COMMIT;
SELECT current_setting('app.tenant', true);
SELECT current_setting('app.tenant');
SET app.kept = 'x';
RESET ALL;
SHOW app.kept;
-- 2. set_config can't set a transaction's modes (55P02), though SET can. RESET of them gives 55P02, and SET ... TO DEFAULT succeeds and does nothing: PostgreSQL gives 0A000.
--    Cause: only Commands.set (Commands.java:153) knows these two. Control: SET LOCAL agrees.
BEGIN;
SET LOCAL transaction_read_only = on;
SHOW transaction_read_only;
ROLLBACK;
BEGIN;
SELECT set_config('transaction_read_only', 'on', true);
ROLLBACK;
RESET transaction_isolation;
BEGIN READ ONLY;
SET transaction_read_only TO DEFAULT;
ROLLBACK;
-- 3. Valid values get 22023, where a refusal should be 0A000 (Setting.java: Values.oneOf).
SET synchronous_commit = true;
SET client_min_messages = info;
SET extra_float_digits = 0;
