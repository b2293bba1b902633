/**
 * Compares the binder and the dataflow with real PostgreSQL on random tables, views and transactions, in one process.
 * A seed gives one case, always the same. Each thread has a database of its own.
 */
package io.freshet.e2e.differential;
