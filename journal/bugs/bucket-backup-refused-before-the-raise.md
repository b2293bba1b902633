# A backup to a bucket was refused before the raise

A model testing the operator's tools found it.

**How it showed.** On a cluster that 0.5.0 ran at version 6, `backup --to s3://...` said that it needs version 7, though the manual described such backups.

**Cause.** A bucket's series needs a record of the catalog that is new in version 7.

**Fix.** No cluster runs at version 6 any more, so the refusal is gone.

**Test.** `promise/backup-to-a-bucket-is-refused-before-the-raise`, which now starts from 0.5.0.
