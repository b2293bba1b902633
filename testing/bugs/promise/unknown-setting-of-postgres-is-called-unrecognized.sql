-- P72: what can't be answered is refused with 0A000. A setting that PostgreSQL has and Freshet lacks gives 42704, as a misspelt one does.
-- Cause: Setting.java listed only those that a gateway knows.
SET transaction_timeout = 0;
SHOW transaction_deferrable;
