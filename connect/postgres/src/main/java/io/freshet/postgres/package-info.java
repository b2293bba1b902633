/**
 * The connector of PostgreSQL clusters. {@link io.freshet.postgres.PostgresConnector} serves capture nodes,
 * {@link io.freshet.postgres.PostgresSources} is what statements do to their servers, and
 * {@link io.freshet.postgres.probe.PostgresProbe} is their part in finding moments.
 */
@NullMarked
package io.freshet.postgres;

import org.jspecify.annotations.NullMarked;
