package io.freshet.gateway.subscribe;

import io.freshet.catalog.Births;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.Trades;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.query.Discretion;
import io.freshet.gateway.statement.Planned;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bound.Bound;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a client may see of a materialized view under the name that it asked for, and for how long.
 *
 * @param heirs see {@link Trades#heirs}. A need passes to the heir of an object that is gone.
 * @param outputs what a plain view makes of each row; null if the rows are shown as they are
 * @param birth gives the least frontier that it may be shown, or resume from. See {@link Births}.
 */
public record Terms(
        List<Premise> premises,
        List<Need> needs,
        Map<Long, Long> heirs,
        List<ColumnDef> columns,
        @Nullable List<Expr> outputs,
        Viewpoint viewpoint,
        Function<Catalog, Frontier> birth,
        Discretion discretion) {
    /** It computes constants, so call it where that may take long. */
    public static Terms of(
            Planned planned, Bound.Subscribe statement, Bindings bindings, long role, List<String> searchPath) {
        return of(planned, statement, bindings, role, searchPath, statement.isLive());
    }

    /** The same for a subscription to a query that is served as a live one, even if it is only a filter. */
    public static Terms ofLive(
            Planned planned, Bound.Subscribe statement, Bindings bindings, long role, List<String> searchPath) {
        return of(planned, statement, bindings, role, searchPath, true);
    }

    /** Those of live queries that advance together. They have no columns in common. */
    public static Terms together(List<Terms> parts) {
        return new Terms(
                parts.stream()
                        .flatMap(part -> part.premises.stream())
                        .distinct()
                        .toList(),
                parts.stream().flatMap(part -> part.needs.stream()).distinct().toList(),
                parts.stream()
                        .map(Terms::heirs)
                        .filter(heirs -> !heirs.isEmpty())
                        .findFirst()
                        .orElse(Map.of()),
                List.of(),
                null,
                Viewpoint.together(parts.stream().map(Terms::viewpoint).toList()),
                catalog -> parts.stream().map(part -> part.birth.apply(catalog)).reduce(Frontier.EMPTY, Frontier::join),
                parts.stream().map(Terms::discretion).reduce(Discretion.NONE, Discretion::or));
    }

    private static Terms of(
            Planned planned,
            Bound.Subscribe statement,
            Bindings bindings,
            long role,
            List<String> searchPath,
            boolean isLive) {
        return new Terms(
                planned.prepared().lookups().premises(),
                planned.needs().stream()
                        .map(need ->
                                new Need(need.privilege(), planned.catalog().relationOf(need.object())))
                        .toList(),
                planned.prepared().lookups().inlines() ? new Trades(planned.catalog()).heirs() : Map.of(),
                statement.rowColumns(),
                statement.shown() == null || isLive
                        ? null
                        : statement.shown().rows().outputs().stream()
                                .map(output -> Constants.fix(output, bindings))
                                .toList(),
                Viewpoint.of(planned, statement, bindings, role + " " + searchPath, isLive),
                catalog ->
                        new Births(catalog).least(planned.prepared().lookups().premises(), role),
                Discretion.of(planned.prepared(), planned.catalog(), role));
    }

    /** For a materialized view under its full name. */
    public static Terms of(ViewDef view, Catalog catalog) {
        QualifiedName name = view.qualifiedName();
        return new Terms(
                List.of(new Premise.NameMeans(name, view.relation())),
                List.of(
                        new Need(
                                Privilege.USAGE,
                                catalog.schemaNamed(name.schema()).orElseThrow()),
                        new Need(Privilege.SELECT, view.relation())),
                Map.of(),
                view.columns(),
                null,
                Viewpoint.NONE,
                _ -> Frontier.EMPTY,
                Discretion.NONE);
    }

    /** What its first frontier must cover, if the client asks for this much. */
    public Frontier atLeast(Frontier wanted, Cluster cluster) {
        return cluster.names().atLeast(premises, wanted.join(birthIn(cluster)));
    }

    private Frontier birthIn(Cluster cluster) {
        return cluster.names().withoutFutureTime(birth.apply(cluster.catalog()));
    }

    /** Whether the name that was found still stands for anything. */
    boolean areNamedIn(Catalog catalog) {
        return premises.stream()
                .anyMatch(premise -> premise instanceof Premise.NameMeans name
                        && catalog.relationNamed(name.name()).isPresent());
    }

    /** Whether its view has been dropped, and may yet be adopted. Until then, nobody has any right to it. */
    boolean areSuspendedIn(Catalog catalog) {
        return premises.stream().flatMap(premise -> premise.found().stream()).anyMatch(catalog.kept()::has);
    }

    /** Whether its names mean what they did. */
    boolean holdIn(Catalog catalog) {
        return firstBroken(catalog).isEmpty();
    }

    private Optional<Premise> firstBroken(Catalog catalog) {
        return premises.stream()
                .filter(premise -> (premise.found().isPresent() || premise instanceof Premise.NameMeans)
                        && !premise.holdsIn(catalog))
                .findFirst();
    }

    /** A gateway may hear of a swap only together with the old view's drop. */
    private static boolean isDropped(Premise premise, Catalog catalog) {
        return premise.found().filter(object -> !catalog.has(object)).isPresent()
                && !(premise instanceof Premise.NameMeans old
                        && catalog.relationNamed(old.name())
                                .flatMap(heir -> new Premise.NameMeans(old.name(), heir).namingIn(catalog))
                                .isPresent());
    }

    /** Fails once the name means something else, or the user has lost its rights. */
    void check(Catalog catalog, User user) {
        if (areSuspendedIn(catalog)) {
            return;
        }
        firstBroken(catalog).ifPresent(premise -> {
            throw isDropped(premise, catalog)
                    ? new SqlException(SqlState.UNDEFINED_TABLE, "view \"" + premise.subject() + "\" has been dropped")
                    : new SqlException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "\"" + premise.subject() + "\" has been renamed or replaced: subscribe afresh");
        });
        user.check(catalog, needs.stream().map(need -> inherited(need, catalog)).toList());
        viewpoint.check(catalog);
    }

    private Need inherited(Need need, Catalog catalog) {
        Long heir = heirs.get(need.object());
        return heir == null || catalog.has(need.object()) ? need : new Need(need.privilege(), heir);
    }

    /**
     * The moment's frontier that a client's stands for.
     *
     * @throws SqlException 72000 if the client may have other rows there than these terms give
     */
    @Nullable
    Frontier resumed(@Nullable Frontier shown, List<ViewDef> views, Cluster cluster) {
        Frontier after = cluster.history().resumed(viewpoint.resumed(shown), views);
        if (after != null && !after.covers(birthIn(cluster))) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "cannot resume after \"" + after + "\": the role could not read the view as it is now");
        }
        Catalog catalog = cluster.catalog();
        for (Premise premise : premises) {
            if (after != null
                    && premise.namingIn(catalog)
                            .map(Property.Naming::heads)
                            .filter(heads -> heads.covers(after.restrict(heads.sources())))
                            // No frontier of that time names a PostgreSQL source that had had no moment.
                            .filter(heads -> after.sources().stream()
                                    .allMatch(source -> heads.has(source)
                                            || catalog.followed(source).isEmpty()))
                            .isPresent()) {
                throw new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "cannot resume after \"" + after + "\": \"" + premise.subject()
                                + "\" meant something else then");
            }
        }
        return after;
    }
}
