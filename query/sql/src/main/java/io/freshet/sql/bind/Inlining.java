package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.Premise;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.sql.ast.FunctionHeader;
import io.freshet.sql.ast.Query;
import io.freshet.sql.syntax.Parser;
import io.freshet.sql.syntax.Spans;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one statement shares with the plain views and functions in it, through all its attempts at binding. */
final class Inlining {
    /** All the open queries together may nest as deeply as one statement. */
    private static final int MOST_DEPTH = 300;

    private static final int MOST_USES = 20_000;

    /** What each use of a body takes, once that has been parsed. */
    private static final int BYTES_PER_TOKEN = 60;

    /** A plan that has counted memory is not kept for the next time, so ordinary ones must count none. */
    private static final long FREE_BYTES = 4 << 20;

    /** The role that runs the statement. */
    final long caller;

    /** False while a stored view is planned again, which no REVOKE may stop. Its readers are checked instead. */
    final boolean checksOwners;

    final Map<PlainViews.Use, PlainViews.Inlined> views = new HashMap<>();
    final Set<Long> editions = new LinkedHashSet<>();
    final Set<Premise> versions = new LinkedHashSet<>();

    /** By relation and name, the columns that {@link QuotedBodies} see. It is all, but to find out whether some make a difference to a plan. */
    BiPredicate<Long, String> shows = (_, _) -> true;

    /** The owner of the materialized view that is being bound, if one is. */
    @Nullable
    Long storedFor;

    private final Map<String, Parser.Stored> parsed = new HashMap<>();
    private final Map<String, FunctionHeader> headers = new HashMap<>();
    private final Map<String, Long> weights = new HashMap<>();
    private final SequencedSet<Long> open = new LinkedHashSet<>();
    private int depth;
    private int uses;
    private long bytes;

    Inlining(long caller, boolean checksOwners) {
        this.caller = caller;
        this.checksOwners = checksOwners;
    }

    <T> T within(InlinedDef definition, Catalog catalog, Function<Query, T> binder) {
        editions.add(definition.query().edition());
        versions.add(Premise.AtVersion.of(definition.id(), definition.name().toString(), catalog));
        return within(definition.id(), definition.name(), definition.query().sql(), binder);
    }

    <T> T within(long id, QualifiedName name, String sql, Function<Query, T> binder) {
        Parser.Stored stored = parsed(sql);
        if (depth + stored.depth() > MOST_DEPTH || ++uses > MOST_USES) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "views and functions are nested too deeply, or used too often, at " + name);
        }
        countUseOf(sql);
        if (!open.add(id)) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, name + " would depend on itself");
        }
        depth += stored.depth();
        try {
            return binder.apply(stored.query());
        } finally {
            depth -= stored.depth();
            open.remove(id);
        }
    }

    /** A short statement can use a long body or default many times. */
    void countUseOf(String sql) {
        long weight =
                weights.computeIfAbsent(sql, _ -> (long) BYTES_PER_TOKEN * Parser.countTokens(sql) + sql.length());
        bytes += weight;
        if (bytes > FREE_BYTES) {
            Effort.spend(weight);
            Allowance.spend(weight, "all the uses of plain views and functions");
        }
    }

    /** Whether this definition's own text is being bound. */
    boolean isOpen(long id) {
        return open.contains(id);
    }

    /** The definition whose text is being bound, if it is not the statement's own. */
    Optional<Long> innermost() {
        return open.reversed().stream().findFirst();
    }

    FunctionHeader headerOf(InlinedDef.Function function) {
        return headers.computeIfAbsent(
                function.header(), text -> Parser.parseHeader(text).header());
    }

    Spans spansOf(String sql) {
        return parsed(sql).spans();
    }

    /** Each pass of a binding must get the same nodes, since it knows what the last one found by their identity. */
    Parser.Stored parsed(String sql) {
        return parsed.computeIfAbsent(sql, Parser::parseStored);
    }
}
