/**
 * PostgreSQL clusters as sources. {@link io.freshet.postgres.CaptureNode} keeps their logs and replicas, {@link
 * io.freshet.postgres.PostgresSources} is what statements do to their servers, and {@link
 * io.freshet.postgres.probe.PostgresProbe} is their part in finding moments. Readers use the ordinary {@link
 * io.freshet.source.SourceReader}.
 */
@NullMarked
package io.freshet.postgres;

import org.jspecify.annotations.NullMarked;
