/**
 * The three doors into a source: {@link io.freshet.source.SourceWriter} for gateways, {@link
 * io.freshet.source.SourceProbe} for the controller, and {@link io.freshet.source.SourceReader} for workers and
 * gateways. The rest of the engine knows nothing else about a source, so positions may be sparse behind them.
 *
 * <p>Each door is used on the loop of the Env that made it. Callbacks come on that loop, never inside the call that
 * registered them.
 */
@NullMarked
package io.freshet.source;

import org.jspecify.annotations.NullMarked;
