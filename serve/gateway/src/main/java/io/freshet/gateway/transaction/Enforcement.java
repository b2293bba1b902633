package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Premise;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.sql.ast.ObjectStatement;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps a transaction's client from taking a right for gone that a gateway still honours. A statement that took one away stands even if
 * it failed for want of a gateway. Sent again, it finds nothing to do, and must still not succeed before every gateway has heard.
 */
public final class Enforcement {
    /** Those that a DROP looks for by their name alone. */
    private static final Set<ObjectKind> NAMED =
            EnumSet.of(ObjectKind.TABLE, ObjectKind.MATERIALIZED_VIEW, ObjectKind.VIEW, ObjectKind.SCHEMA);

    /** The controller waits for the gateways at any revocation, even that of a role which doesn't exist. */
    private static final CatalogChange WAIT = new CatalogChange.ChangeRole(new RoleChange.Drop(Long.MIN_VALUE));

    /** The names that statements have looked for in vain. */
    private final Set<String> missed = new TreeSet<>();

    /** Whether one has had nothing to do for another reason. */
    private boolean mayRepeatAny;

    Enforcement() {}

    public void note(Statement syntax, Bound.Define define, Catalog catalog) {
        if (mayNarrow(syntax) && mayBeSecondTry(define, catalog)) {
            List<String> names = syntax instanceof ObjectStatement.Drop drop && NAMED.contains(kindOf(drop))
                    ? namesMissedBy(define)
                    : List.of();
            missed.addAll(names);
            mayRepeatAny |= names.isEmpty();
        }
    }

    /** Whether such a statement can take a right away, or pass a name on. */
    private static boolean mayNarrow(Statement syntax) {
        return switch (syntax) {
            case Statement.AlterTable alter ->
                !alter.alterations().stream().allMatch(Statement.AddColumn.class::isInstance);
            case ObjectStatement.Alter alter -> hasRights(alter.target().kind());
            case ObjectStatement.Drop drop -> hasRights(kindOf(drop));
            case SourceStatement source -> source.action() instanceof SourceStatement.Drop;
            case ObjectStatement.Owned _, Statement.CreatePlainView _, Statement.CreateFunction _ -> true;
            default -> false;
        };
    }

    private static boolean hasRights(ObjectKind kind) {
        return kind == ObjectKind.FUNCTION || NAMED.contains(kind);
    }

    private static ObjectKind kindOf(ObjectStatement.Drop drop) {
        return drop.targets().getFirst().kind();
    }

    private static List<String> namesMissedBy(Bound.Define define) {
        return define.premises().stream()
                .flatMap(premise -> switch (premise) {
                    case Premise.NameMeans relation ->
                        Stream.of(relation.name().schema(), relation.name().name());
                    case Premise.SchemaMeans schema -> Stream.of(schema.name());
                    default -> Stream.<String>empty();
                })
                .toList();
    }

    private static boolean mayBeSecondTry(Bound.Define define, Catalog catalog) {
        return define.changes().stream().allMatch(Premise.class::isInstance)
                && catalog.roles().all().stream().anyMatch(role -> !role.superuser() && role.id() != Roles.PUBLIC.id());
    }

    /**
     * Call it last of all. It fails with 40003, though the commit stands.
     *
     * @param unreached the gateways that may still honour a right which this commit has taken away, or a name that it has passed on
     */
    CompletableFuture<Done> require(Cluster cluster, Job job, List<String> unreached) {
        if ((!mayRepeatAny && missed.isEmpty()) || !unreached.isEmpty()) {
            return requireNone(unreached);
        }
        CatalogChange wait = mayRepeatAny ? WAIT : new Premise.FoundNothingNamed(List.copyOf(missed));
        List<String> still = new ArrayList<>();
        return Futures.attempt(() -> CatalogCommits.commit(cluster, job, List.of(wait), null, still::addAll))
                .handle((_, failure) -> failure == null || !still.isEmpty() ? still : List.of("some gateway"))
                .thenCompose(Enforcement::requireNone);
    }

    private static CompletableFuture<Done> requireNone(List<String> unreached) {
        return unreached.isEmpty()
                ? Futures.done()
                : CompletableFuture.failedFuture(new SqlError(
                                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                "the transaction was committed, but " + String.join(", ", unreached)
                                        + " could not be reached, and may still go by the old rights or names",
                                "They apply there once it reaches the controller. Stop it to be sure: after a restart it lets no role in until then. If it will not come back, drain it.")
                        .toException());
    }
}
