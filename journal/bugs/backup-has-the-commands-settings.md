# A backup had the command's settings

Script: `security/backup-from-an-old-copy-brings-back-old-settings`, which is its test. A model testing the operator's tools found it.

**How it showed.** A backup was taken from an old copy of the cluster file. The restored cluster took a password that had been changed.

**Cause.** The membership travels between nodes and commands, and settings don't.

**Fix.** From version 8 the command asks a gateway for its settings, or else a voter of the controller. Refusing a copy that differs was rejected, since commands are promised to work from old copies.
