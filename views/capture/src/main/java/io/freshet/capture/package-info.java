/**
 * Capture nodes, which keep the logs and replicas of the sources that Freshet follows. They reach an upstream only through a
 * {@link io.freshet.connect.api.Connector}. Readers use the ordinary {@link io.freshet.source.SourceReader}.
 */
@NullMarked
package io.freshet.capture;

import org.jspecify.annotations.NullMarked;
