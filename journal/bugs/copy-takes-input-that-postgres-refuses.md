# COPY took input that PostgreSQL refuses

**How it showed.** A lone CR in the first line of a file with LF line ends made two rows of one. The `DEFAULT` marker in a column that has no default stored null. A tester who had not written the code found both, in 4,000 random inputs.

**Cause.** A CR was refused after an LF, but not the reverse. The marker shared its code with a column that is left out.

**Fix.** Both give `22P04`. **Test.** `CopyLoaderTest.neverMisreadsSilently`, seen failing without the fix. **Cost.** None.
