package io.freshet.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface From {
    @Nullable
    Alias alias();

    record Relation(Name name, @Nullable Alias alias, Heirs heirs) implements From {}

    /** Which of the tables under a table are read with it. */
    enum Heirs {
        ALL,
        PARTITIONS,
        NONE
    }

    record Derived(Query query, boolean lateral, @Nullable Alias alias) implements From {}

    /** {@code types} are those of a column definition list, whose names are the alias's. */
    record TableFunction(
            Name name,
            List<Expression> arguments,
            boolean withOrdinality,
            @Nullable Alias alias,
            List<TypeName> types) implements From {}

    record Joined(
            Side keeps,
            From left,
            From right,
            Condition condition,
            @Nullable Alias alias) implements From {}

    /** The side whose unmatched rows a join keeps. */
    enum Side {
        NEITHER,
        LEFT,
        RIGHT,
        BOTH
    }

    sealed interface Condition {}

    record On(Expression predicate) implements Condition {}

    /** USING, or with no columns CROSS JOIN. */
    record Using(List<String> columns) implements Condition {}

    record Natural() implements Condition {}

    record Alias(String name, List<String> columns) {}
}
