/**
 * Real PostgreSQL for tests to compare with, and ports and folders for them. If PostgreSQL can't be found or started the
 * test fails; nothing is skipped. Safe on any thread.
 */
@NullMarked
package io.freshet.testkit;

import org.jspecify.annotations.NullMarked;
