package io.freshet.cli.backup;

import io.freshet.core.row.RowBatch;

/** Some rows in a backup, and the place of their table among their source's. */
record SavedRows(int table, RowBatch rows) {}
