package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Recursion;
import io.freshet.sql.rel.Rel;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One query of a WITH list. It is bound once, and each reference shares its tree. Under RECURSIVE it may be referred to
 * before its turn, or by its own second half.
 */
final class CommonTable {
    /** References to later tables nest the binder without nesting the text. */
    private static final int MAX_OPEN_TABLES = 8;

    private static final int COMPUTES_GROUPS_SINCE = 8;

    private final Context context;
    private final Query.CommonTable definition;
    private final Scope scope;
    private boolean binding;
    private @Nullable Selection rows;

    /** While the recursive half is bound: what the table's own name stands for. */
    private @Nullable Selection self;

    /** Why it can't be bound, in a view that is planned again. */
    private @Nullable SqlException failure;

    private int selfReferences;
    private int references;

    private CommonTable(Context context, Query.CommonTable definition, Scope scope) {
        this.context = context;
        this.definition = definition;
        this.scope = scope;
    }

    /** Binds a WITH list, and returns the scope of the statement that it belongs to. */
    static Scope define(Query.With with, Scope outer, Context context) {
        if (with.tables().isEmpty()) {
            return outer;
        }
        Map<String, CommonTable> tables = new LinkedHashMap<>();
        Scope scope = outer.withTables(tables);
        for (Query.CommonTable definition : with.tables()) {
            CommonTable table = new CommonTable(context, definition, scope);
            if (!with.recursive()) {
                table.bindAhead(() -> table.bind(false));
            }
            if (tables.put(definition.name(), table) != null) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS,
                        "WITH query name \"" + definition.name() + "\" specified more than once");
            }
        }
        tables.values().forEach(table -> table.bindAhead(table::rows));
        tables.values().stream()
                .filter(table -> table.failure != null)
                .forEach(table -> context.transcript.dead(table.definition));
        return scope;
    }

    /** A stored view doesn't depend on a WITH query that it never reads, so what that names may have been dropped. */
    private void bindAhead(Runnable attempt) {
        int open = context.openTables.size();
        try {
            attempt.run();
        } catch (SqlException e) {
            if (!References.isLenient(context)) {
                throw e;
            }
            failure = e;
            while (context.openTables.size() > open) {
                context.openTables.pop().failure = e;
            }
        }
    }

    /** The table's rows, under fresh columns. */
    Input reference() {
        Selection read = rows();
        if (++references > 1
                && definition.materialized() == Query.Materialized.IF_READ_TWICE
                && (read.rel().needsFence() || !fallibleResults(read).isEmpty())) {
            context.readTwice.add(definition);
        }
        return read.toInput(context, definition.name());
    }

    boolean dependsOn(BitSet columns) {
        return rows != null
                && (rows.rel().dependsOn(columns)
                        || ColumnIds.usedBy(rows.values()).intersects(columns));
    }

    private Selection rows() {
        if (failure != null) {
            throw failure;
        }
        if (rows != null) {
            return rows;
        }
        if (!binding) {
            return bindRecursively();
        }
        if (self == null) {
            throw invalid("does not have the form non-recursive-term UNION [ALL] recursive-term");
        }
        if (++selfReferences > 1) {
            throw invalid("must not refer to itself more than once");
        }
        if (!equals(context.openTables.peek())) {
            throw SqlException.unsupported("mutual or nested recursion between WITH queries");
        }
        return self;
    }

    private Selection bindRecursively() {
        if (context.openTables.size() >= MAX_OPEN_TABLES) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "WITH RECURSIVE queries are nested more than " + MAX_OPEN_TABLES + " deep");
        }
        context.openTables.push(this);
        Selection bound = bind(true);
        context.openTables.pop();
        return bound;
    }

    private Selection bind(boolean mayRecurse) {
        binding = true;
        Query query = definition.query();
        Selection bound = mayRecurse
                        && query.body() instanceof Query.SetOperation union
                        && union.operator() == Query.SetOperator.UNION
                        && query.order().isEmpty()
                        && query.limit() == null
                        && query.offset() == null
                ? union(union, define(query.with(), scope, context))
                : named(new QueryBinder(context).bind(query, scope));
        rows = fenced(bound);
        return rows;
    }

    private Selection union(Query.SetOperation union, Scope inner) {
        QueryBinder queries = new QueryBinder(context);
        List<Query> firsts = union.operands().subList(0, union.operands().size() - 1);
        Query first = firsts.size() == 1
                ? firsts.getFirst()
                : Query.of(new Query.SetOperation(union.operator(), union.all(), firsts));
        Selection unsettled = queries.bind(first, inner);
        Selection base = named(unsettled);
        List<SqlType> types = Lists.map(base.values(), ExplicitCollations::typeOf);
        scanSelf(base, types);
        Selection step = queries.bind(union.operands().getLast(), inner);
        if (selfReferences == 0) {
            return named(queries.combine(
                    union,
                    List.of(unsettled, step),
                    new QueryBinder(context)
                            .widen(union, Lists.map(unsettled.values(), ExplicitCollations::typeOf), step)));
        }
        List<SqlType> overall = withDefaultsOf(types, queries.widen(union, types, step));
        if (!overall.equals(types)) {
            types = overall;
            base = base.withValues(queries.cast(base.values(), types));
            scanSelf(base, types);
            step = queries.bind(union.operands().getLast(), inner);
        }
        if (!queries.widen(union, types, step).equals(types)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "recursive query \"" + definition.name()
                            + "\" has other types in its non-recursive term than overall");
        }
        Rel next = step.withValues(queries.cast(step.values(), types)).toRel(context);
        Rel rel = Recursion.of(base.withOrigin().toRel(context), next, !union.all(), context.ids);
        List<Column> columns = rel.columns().subList(0, types.size());
        passDefaults(step.values(), columns);
        if (!union.all()) {
            columns.forEach(context::comparable);
        }
        return Selection.ordered(rel, Field.zip(Field.names(base.fields()), columns), Recursion.order(rel));
    }

    private Selection fenced(Selection query) {
        return definition.materialized() == Query.Materialized.ALWAYS || context.readTwice.contains(definition)
                ? Selection.ordered(computed(query).fenced(), query.fields(), query.order())
                : query;
    }

    /** PostgreSQL stores each group's results before any reader sees them, so they fail though the reader drops the group. */
    private Rel computed(Selection query) {
        List<Expr> results = fallibleResults(query);
        if (results.isEmpty()) {
            return query.rel();
        }
        Expr nulls = context.resolver.function("num_nulls", results);
        return query.rel().filter(context.resolver.operator(">=", nulls, Exprs.int4(0)));
    }

    /** Other rows than groups may have an order, in which a reader can stop before the one that fails. */
    private List<Expr> fallibleResults(Selection query) {
        return context.clusterVersion >= COMPUTES_GROUPS_SINCE && query.rel().isGrouped()
                ? query.values().stream()
                        .filter(value -> Exprs.canFail(value) && !Exprs.usesNow(value))
                        .toList()
                : List.of();
    }

    private Selection named(Selection selection) {
        Selection cut = selection.settle(context).cutKeepingOrder(context);
        String owner = "WITH query \"" + definition.name() + "\"";
        return Selection.ordered(cut.rel(), Field.rename(cut.fields(), definition.columns(), owner), cut.order());
    }

    private SqlException invalid(String problem) {
        return new SqlException(SqlState.INVALID_RECURSION, "recursive query \"" + definition.name() + "\" " + problem);
    }

    private void scanSelf(Selection base, List<SqlType> types) {
        Rel scan = Rel.scan(new Plan.RecursiveScan(types), List.of(), context.ids);
        self = Selection.of(scan, Field.zip(Field.names(base.fields()), scan.columns()));
        selfReferences = 0;
        passDefaults(base.values(), scan.columns());
    }

    private void passDefaults(List<Expr> values, List<Column> columns) {
        for (int place = 0; place < columns.size(); place++) {
            context.ids.giveDefault(columns.get(place), context.ids.defaultOf(values.get(place)));
        }
    }

    /** PostgreSQL has one default collation, so the terms of a recursive query can't differ in that. */
    private static List<SqlType> withDefaultsOf(List<SqlType> types, List<SqlType> overall) {
        return IntStream.range(0, types.size())
                .mapToObj(i -> {
                    SqlType wider = overall.get(i).scalar();
                    Collated collated = wider.collated();
                    SqlType type = types.get(i).scalar().kind() == wider.kind()
                                    && wider.detail() instanceof TypeDetail.DatabaseCollation
                            ? types.get(i).withDetail(wider.detail())
                            : types.get(i);
                    return collated == null || !collated.isOwn() ? type.with(collated) : type;
                })
                .toList();
    }
}
