package io.freshet.expr.resolve;

import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.function.Signature;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The signatures of the aggregate functions. */
final class Aggregates {
    record Overloaded(AggregateKind kind, List<Signature> signatures) {}

    private static final Map<String, Overloaded> BY_NAME = new HashMap<>();

    static {
        String[] statistics = {
            "(int2) numeric",
            "(int4) numeric",
            "(int8) numeric",
            "(numeric) numeric",
            "(float4) float8",
            "(float8) float8"
        };
        define("count", AggregateKind.COUNT, "() int8", "(any) int8");
        define(
                "sum",
                AggregateKind.SUM,
                "(int2) int8",
                "(int4) int8",
                "(int8) numeric",
                "(numeric) numeric",
                "(float4) float4",
                "(float8) float8",
                "(interval) interval",
                "(money) money");
        define(
                "avg",
                AggregateKind.AVG,
                Stream.concat(Stream.of(statistics), Stream.of("(interval) interval"))
                        .toArray(String[]::new));
        String[] extremes = Stream.of(
                        "int2",
                        "int4",
                        "int8",
                        "numeric",
                        "float4",
                        "float8",
                        "oid",
                        "text",
                        "bpchar",
                        "date",
                        "time",
                        "timestamp",
                        "timestamptz",
                        "interval",
                        "bytea",
                        "anyarray",
                        "anyenum",
                        "xid8",
                        "money",
                        "inet",
                        "citext")
                .map(type -> "(" + type + ") " + type)
                .toArray(String[]::new);
        define("min", AggregateKind.MIN, extremes);
        define("max", AggregateKind.MAX, extremes);
        define("bool_and every", AggregateKind.MIN, "(bool) bool");
        define("bool_or", AggregateKind.MAX, "(bool) bool");
        define("any_value", AggregateKind.MIN, "(anyelement) anyelement");
        define("var_pop", AggregateKind.VAR_POP, statistics);
        define("var_samp variance", AggregateKind.VAR_SAMP, statistics);
        define("stddev_pop", AggregateKind.STDDEV_POP, statistics);
        define("stddev_samp stddev", AggregateKind.STDDEV_SAMP, statistics);
        define("string_agg", AggregateKind.STRING_AGG, "(text, text) text", "(bytea, bytea) bytea");
        define("array_agg", AggregateKind.ARRAY_AGG, "(anyelement) anyarray");
    }

    private Aggregates() {}

    private static void define(String names, AggregateKind kind, String... signatures) {
        for (String name : names.split(" ", -1)) {
            BY_NAME.put(
                    name,
                    new Overloaded(
                            kind, Stream.of(signatures).map(Signature::parse).toList()));
        }
    }

    static @Nullable Overloaded named(String name) {
        return BY_NAME.get(name);
    }
}
