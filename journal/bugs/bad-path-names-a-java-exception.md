# A bad path named a Java exception

Script: `promise/backup-to-a-bad-path-names-a-java-exception`. Found by a tester who had not written the code.

**How it showed.** `backup` to a path that leads through a file said "FileAlreadyExistsException".

**Cause.** Every command described an error of the file system by its class.

**Fix.** `RootCommand` says each kind in words.

**Test.** `MistakesTest.aFileInAFoldersPlaceIsNamedInPlainWords`.

**Cost.** None.
