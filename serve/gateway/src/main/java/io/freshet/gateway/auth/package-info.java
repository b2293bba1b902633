/**
 * Who a client is: SCRAM-SHA-256 (RFC 5802 and RFC 7677) for SQL, and the same stored secrets for HTTP.
 *
 * <p>Only verifiers are kept, so the costly key derivation is the client's work and a storm of connections costs the
 * gateway four hashes each. A name that is unknown fails in the same way, and at the same step, as a wrong password.
 */
@NullMarked
package io.freshet.gateway.auth;

import org.jspecify.annotations.NullMarked;
