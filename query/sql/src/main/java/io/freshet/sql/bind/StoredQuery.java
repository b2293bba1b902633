package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.Wording;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.plan.InheritedOrders;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Query;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.syntax.Parser;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The query of a view of either kind, or of a function, as a text that can be stated again. */
public final class StoredQuery {
    private static final long DAY_MICROS = 86_400_000_000L;

    /** All that a query means. */
    private record Meaning(List<String> names, Plan plan, List<SortKey> order, List<SessionCall> calls) {}

    private record Restated(String text, Meaning meaning) {}

    private final Environment environment;
    private final @Nullable ViewDef view;
    private final InlinedDef.@Nullable Function function;
    private final String sql;
    private final Wording wording;
    private final List<Reference> references;

    public StoredQuery(ViewDef view, Catalog catalog) {
        this.environment = environment(
                catalog, SystemObjects.NONE, view.timeZone(), Objects.requireNonNullElse(view.writtenAt(), 0L));
        this.view = view;
        this.function = null;
        this.sql = view.sql();
        this.wording = view.words();
        this.references = new KnownEnums(catalog)
                .withPresentIds(
                        References.toldApart(view.meanings(), view.plan(), catalog),
                        view.plan(),
                        view.sources(),
                        UnaryOperator.identity());
    }

    public StoredQuery(InlinedDef definition, Catalog catalog, SystemObjects system) {
        InlinedQuery query = definition.query();
        this.environment = environment(catalog, system, query.timeZone(), query.writtenAt());
        this.view = null;
        this.function = definition instanceof InlinedDef.Function own ? own : null;
        this.sql = query.sql();
        this.wording = query.wording();
        this.references = new KnownEnums(catalog).withPresentIds(query, UnaryOperator.identity());
    }

    private static Environment environment(
            Catalog catalog, SystemObjects system, @Nullable String zone, long writtenAt) {
        return new Environment(catalog, system, () -> 0).inZone(zone).at(writtenAt);
    }

    /** For people and tools to read. One that can't be bound any more is as it was written. */
    public String text() {
        try {
            return restated().text;
        } catch (SqlException _) {
            return sql;
        }
    }

    /**
     * The same text, once it has been seen to mean what is stored when it is bound afresh, on another day.
     *
     * @throws SqlException if there is no such text
     */
    public String checkedText() {
        if (view != null && view.failure() != null) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, view.failure());
        }
        references.forEach(References::checkKnown);
        if (view == null) {
            bind(
                    environment,
                    references,
                    context -> asStored(context, known -> {
                        known.requireNoneMissedBy(
                                meaningOf(context.inlining.parsed(sql).query(), context).plan);
                        return known;
                    }));
        }
        Restated restated = restated();
        Query fresh = Parser.parseStored(restated.text).query();
        Meaning meaning = bind(environment.at(environment.nowMicros() + DAY_MICROS), List.of(), context -> {
            context.transcript = new Transcript() {};
            return meaningOf(fresh, context);
        });
        if (!meaning.equals(restated.meaning)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "no text was found that still means what its query does");
        }
        return restated.text;
    }

    /** Whether the text itself names a table's column, be it by a star. */
    boolean names(TableDef table, String column) {
        try {
            return bind(
                    environment,
                    references,
                    context -> asStored(context, _ -> {
                        NamedColumn named = new NamedColumn(context, table, column);
                        var _ = meaningOf(context.inlining.parsed(sql).query(), context);
                        return named.isFound();
                    }));
        } catch (SqlException _) {
            return false;
        }
    }

    /** What a function reads today, which for a quoted body may be more than when it was made. */
    List<Reference> presentInputs() {
        return bind(
                environment,
                references,
                context -> asStored(
                        context,
                        _ -> Reference.of(InheritedOrders.ignored(
                                meaningOf(context.inlining.parsed(sql).query(), context).plan))));
    }

    /** A function's parameters, result and options, with the times that its defaults have fixed. */
    public static String headerOf(InlinedDef.Function function, Catalog catalog) {
        Parser.StoredHeader stored = Parser.parseHeader(function.header());
        InlinedQuery query = function.query();
        return bind(
                environment(catalog, SystemObjects.NONE, query.timeZone(), query.writtenAt()), List.of(), context -> {
                    Respelling respelling = new Respelling(context, function.header(), stored.spans(), null);
                    stored.header().parameters().forEach(parameter -> InlinedBinder.declared(parameter, context));
                    return respelling.text();
                });
    }

    /** As in {@link Replanner}, the types of the subqueries that name what is gone are guessed at as a last resort. */
    private Restated restated() {
        try {
            return restated(_ -> {});
        } catch (SqlException refusal) {
            for (SqlType type : view == null ? List.<SqlType>of() : DeadBranches.guessesFor(view)) {
                try {
                    return restated(branches -> branches.guess(type));
                } catch (SqlException _) {
                    // The next type may be the one that it had.
                }
            }
            throw refusal;
        }
    }

    private Restated restated(Consumer<DeadBranches> leniency) {
        Parser.Stored stored = Parser.parseStored(sql);
        return bind(
                environment,
                references,
                context -> asStored(context, _ -> {
                    context.text = new BoundText(wording, stored.spans());
                    leniency.accept(context.deadBranches);
                    Respelling respelling = new Respelling(context, sql, stored.spans(), function);
                    Meaning meaning = meaningOf(stored.query(), context);
                    if (view != null) {
                        context.deadBranches.requireNoneMissedBy(meaning.plan, view.plan());
                    }
                    return new Restated(respelling.text(), meaning);
                }));
    }

    private <T> T asStored(Context context, Function<References, T> binder) {
        References written = new References(
                context,
                references,
                UnaryOperator.identity(),
                view == null ? References.Purpose.INLINING : References.Purpose.REPLANNING);
        Function<References, T> with = known -> {
            context.references = known;
            context.text = new BoundText(wording);
            return binder.apply(known);
        };
        return function == null ? with.apply(written) : QuotedBodies.bind(context, function, written, with);
    }

    private static <T> T bind(Environment environment, List<Reference> references, Function<Context, T> binder) {
        Databases databases = new Databases(environment.catalog(), KnownEnums.in(references));
        return Context.bind(environment, List.of(), 0, databases, new Inlining(environment.role(), false), binder);
    }

    private Meaning meaningOf(Query query, Context context) {
        if (view != null) {
            context.storeIn("a view");
            context.inlining.storedFor = context.catalog().rights().ownerOf(view.relation());
            Selection rows = new QueryBinder(context).bind(query, Scope.root(Clause.FROM));
            return new Meaning(Field.names(rows.fields()), rows.toRel(context).toPlan(), List.of(), List.of());
        }
        if (context.environment.nowMicros() != 0 && (function == null || !function.quoted())) {
            context.resolver.fixRelativeTimes(context.environment.nowMicros());
        }
        Input rows = (function == null
                        ? new QueryBinder(context).bind(query, Scope.root(Clause.FROM))
                        : FunctionCalls.bindBody(
                                context,
                                query,
                                context.text.stored == null ? function.name().name() : function.writtenName(),
                                function.parameters(),
                                InlinedBinder.placeholdersFor(function.parameters()),
                                function.columns()))
                .toInput(context, null);
        return new Meaning(
                Field.names(rows.names().fields()), rows.rel().toPlan(), rows.sortKeys(), context.sessionCalls());
    }
}
