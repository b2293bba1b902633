/**
 * A session's settings: what SET, SHOW and RESET act on, and what ParameterStatus messages report.
 *
 * <p>A setting that would change results (the encoding, the date style) takes only the value that Freshet
 * implements, so no client is told one thing and given another. A session's settings belong to its loop.
 */
@NullMarked
package io.freshet.gateway.settings;

import org.jspecify.annotations.NullMarked;
