package io.freshet.sql.ast;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** CREATE SINK or ALTER SINK. Its options hold passwords, so it must never be logged or kept. */
public record SinkStatement(String name, Action action) implements Statement.Unbound {
    /** The kinds of target. */
    public enum Into {
        POSTGRES(List.of("url", "table"), List.of()),
        KAFKA(
                List.of("brokers", "topic"),
                List.of(
                        "user",
                        "password",
                        "sasl_mechanism",
                        "sslmode",
                        "sslrootcert",
                        "sslcert",
                        "sslkey",
                        "oauth_token_url",
                        "oauth_scope",
                        "oauth_sslrootcert"));

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<String> required;

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<String> optional;

        Into(List<String> required, List<String> optional) {
            this.required = required;
            this.optional = optional;
        }

        public List<String> requiredOptions() {
            return required;
        }

        public List<String> options() {
            return Stream.concat(required.stream(), optional.stream()).toList();
        }
    }

    public sealed interface Action {}

    public record Create(
            boolean ifNotExists, Name view, Into into, Map<String, String> options, List<String> key, boolean stopped)
            implements Action {}

    /** START, or ADOPT, which first makes all rows of the target count as the sink's. */
    public record Start(boolean adopts) implements Action {}

    public record Stop() implements Action {}

    public String tag() {
        return action instanceof Create ? "CREATE SINK" : "ALTER SINK";
    }

    @Override
    public String toString() {
        return tag() + " " + name;
    }
}
