package io.freshet.gateway.transaction;

import io.freshet.catalog.Births;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.PendingConflict;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Twins;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.ViewLocks;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.statement.Statements;
import io.freshet.plan.TableDef;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The DDL of one transaction, laid over the cluster's catalog until it commits. */
public final class Definitions {

    private final Cluster cluster;

    private final List<CatalogChange> changes = new ArrayList<>();
    private final AlteredTables altered;
    private final TableFences fences;
    private final ReplacedViews replaced;
    private final PreparedViews prepared;
    private final DroppedViews dropped;

    /** The gateways that may still honour a right which the commit has taken away. */
    private final List<String> unreached = new ArrayList<>();

    private Catalog base;
    private Catalog overlaid;

    /** The same, with the views that the transaction replaces as they will be. */
    private Catalog visible;

    Definitions(Cluster cluster) {
        this.cluster = cluster;

        this.altered = new AlteredTables(cluster);
        this.fences = new TableFences(cluster, altered);
        this.base = cluster.catalog();
        this.overlaid = base;
        this.visible = base;
        this.replaced = new ReplacedViews(cluster);
        this.prepared = new PreparedViews(cluster);
        this.dropped = new DroppedViews(cluster);
    }

    Catalog catalog() {
        Catalog latest = cluster.catalog();
        if (latest.version() != base.version()) {
            overlaid = layOver(latest);
            visible = replaced.preview(overlaid);
            base = latest;
        }
        return visible;
    }

    Catalog base() {
        return base;
    }

    Catalog lastCatalog() {
        return visible;
    }

    private Catalog layOver(Catalog latest) {
        ViewLocks.require(latest, changes);
        try {
            return latest.apply(tentatively(changes));
        } catch (SqlException conflict) {
            List<CatalogChange> renewed = withFollowersOf(latest, changes);
            if (renewed.equals(changes)) {
                throw conflict;
            }
            Catalog result = latest.apply(tentatively(renewed));
            for (int i = 0; i < renewed.size(); i++) {
                if (changes.set(i, renewed.get(i)) instanceof CatalogChange.ReplaceView(ViewDef old)) {
                    replaced.renew(old, ((CatalogChange.ReplaceView) renewed.get(i)).view());
                }
            }
            return result;
        }
    }

    private List<CatalogChange> withFollowersOf(Catalog catalog, List<CatalogChange> made) {
        return Followers.renewed(
                made, catalog, () -> Statements.newId(cluster.env().random()));
    }

    /** Statements that are bound to these new tables tell their source that the catalog may never have them. */
    private static List<CatalogChange> tentatively(List<CatalogChange> changes) {
        return changes.stream()
                .map(change -> change instanceof CatalogChange.CreateTable(TableDef table)
                        ? new CatalogChange.CreateTable(table.tentative())
                        : change)
                .toList();
    }

    /** Adds a statement's changes, and returns what its client should be told of them. */
    List<String> add(List<CatalogChange> bound) {
        requireLocksFor(bound);
        Catalog before = visible;
        List<CatalogChange> statement = withFollowersOf(overlaid, bound);
        List<CatalogChange> more = statement.stream()
                .filter(change -> !(change instanceof Premise))
                .toList();
        more.forEach(change -> tableOf(change, before)
                .filter(table -> !table.isDeclared() || change instanceof CatalogChange.AlterTable)
                .ifPresent(table -> checkOwn(table, before)));
        // They go before any remaking, which gives views other ids.
        for (CatalogChange change : statement) {
            if (change instanceof Premise premise) {
                premise.require(overlaid);
                changes.add(premise);
            }
        }
        if (more.size() == 1 && more.getFirst() instanceof CatalogChange.Rename rename) {
            Optional<List<CatalogChange>> instead = new Twins(overlaid)
                    .insteadOf(rename, base)
                    .or(() -> overlaid.kept().insteadOf(rename, base));
            if (instead.isPresent()) {
                apply(instead.get());
                return List.of();
            }
        }
        SqlException refusal = refusalByOldDefinitions(more);
        boolean isDependedOn = refusal != null && refusal.state() == SqlState.DEPENDENT_OBJECTS_STILL_EXIST;
        if (more.getFirst() instanceof CatalogChange.CreateView(ViewDef view)
                && refusal != null
                && (isDependedOn
                        || refusal.state() == SqlState.FEATURE_NOT_SUPPORTED
                        || refusal instanceof PendingConflict)) {
            // It uses a column, a type or a whole row that only a new definition has.
            apply(Stream.concat(
                            replaced.creatingAtSwitch(view).stream(),
                            more.stream().skip(1))
                    .toList());
            return List.of();
        }
        List<CatalogChange> remaking = isDependedOn ? replaced.remaking(overlaid) : List.of();
        if (!remaking.isEmpty()) {
            apply(remaking);
        }
        apply(Stream.concat(statement.stream().filter(Premise.KnowsDependents.class::isInstance), more.stream())
                .toList());
        return remaking.stream()
                .flatMap(change -> change instanceof CatalogChange.CreateView(ViewDef view)
                        ? Stream.of("materialized view " + view.name()
                                + " is dropped and made again, since an old definition can't run on until the switch")
                        : Stream.empty())
                .toList();
    }

    private void requireLocksFor(List<CatalogChange> more) {
        if (!base.replacements().drafts().isEmpty()) {
            ViewLocks.require(base, Lists.concat(changes, more));
        }
    }

    /** The changes suit the replaced views' new definitions, but may drop what the old ones read, or read what they lack. */
    private @Nullable SqlException refusalByOldDefinitions(List<CatalogChange> more) {
        if (replaced.isEmpty() || more.stream().anyMatch(CatalogChange.ReplaceView.class::isInstance)) {
            return null;
        }
        try {
            var _ = overlaid.apply(tentatively(more));
            return null;
        } catch (SqlException e) {
            return e;
        }
    }

    private void apply(List<CatalogChange> more) {
        Catalog before = visible;
        overlaid = overlaid.apply(tentatively(more));
        changes.addAll(more);
        for (CatalogChange change : more) {
            if (change instanceof CatalogChange.DropTable(long id)) {
                before.table(id)
                        .filter(table -> !table.isDeclared())
                        .ifPresent(table -> altered.add(table, null, created(id)));
            } else if (change instanceof CatalogChange.AlterTable(TableDef table)) {
                altered.add(before.table(table.id()).orElseThrow(), table, created(table.id()));
            } else if (change instanceof CatalogChange.ReplaceView(ViewDef view)) {
                replaced.add(view);
            } else if (change instanceof CatalogChange.DropView(long relation)) {
                base.viewOfRelation(relation).ifPresent(dropped::add);
                replaced.remove(relation);
            }
            change.ruledTable()
                    .flatMap(overlaid::table)
                    .filter(table -> !table.isDeclared())
                    .ifPresent(table -> altered.addExpiryOf(table, created(table.id())));
        }
        visible = replaced.preview(overlaid);
    }

    /**
     * Checks that clients may change the table.
     *
     * @throws SqlException if the table is a PostgreSQL source's
     */
    static void checkOwn(TableDef table, Catalog catalog) {
        if (catalog.followed(table.source()).isPresent()) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "source \"" + table.source() + "\" is read-only: "
                            + (table.isDeclared()
                                    ? table.name()
                                            + " gets its rows from a topic, and keeps the columns that it was declared with"
                                    : "change " + table.name() + " in its own database"));
        }
    }

    private static Optional<TableDef> tableOf(CatalogChange change, Catalog catalog) {
        return switch (change) {
            case CatalogChange.CreateTable(TableDef table) -> Optional.of(table);
            case CatalogChange.AlterTable(TableDef table) -> Optional.of(table);
            case CatalogChange.DropTable(long id) -> catalog.table(id);
            default -> Optional.empty();
        };
    }

    void check(JointWrites written) {
        written.check(visible, altered);
        written.check(overlaid, altered);
        written.check(base, altered);
    }

    /** Whether the transaction itself made the table with this id. */
    boolean created(long id) {
        return changes.stream()
                .anyMatch(change -> change instanceof CatalogChange.CreateTable(TableDef table) && table.id() == id);
    }

    /** Whether the stores have this definition of a view. */
    boolean isCommitted(ViewDef view) {
        return base.viewOfRelation(view.relation())
                .filter(named -> named.id() == view.id())
                .isPresent();
    }

    /** Does all that must come before the commits, and can still be taken back. */
    CompletableFuture<Done> prepare(Job job, SourceWork sources, JointWrites written) {
        if (visible.tables().stream().anyMatch(TableDef::awaitsKey)) {
            throw TableDef.withoutKey();
        }
        boolean isJoint = !written.tables().isEmpty();
        return sources.settle(job)
                .thenCompose(_ -> awaitTurn(job))
                .thenCompose(_ -> landInputs(job))
                .thenCompose(_ -> AdoptedViews.catchUp(cluster, job, changes))
                .thenCompose(_ -> isJoint || !CatalogChange.onlyReplace(changes) ? fillAhead(job) : Futures.done())
                // Only the controller can lift a fence, so none goes up on a table in use while it is away.
                .thenCompose(_ -> isJoint
                        ? job.await(cluster.controller().refreshCatalog()).thenApply(_ -> Done.DONE)
                        : Futures.done())
                .thenCompose(_ -> {
                    var _ = catalog();
                    check(written);
                    return fences.raise(job, sources, written, changes, base, visible);
                });
    }

    /** Gives {@link #catalog} once no other transaction's replacement is in the way. */
    CompletableFuture<Catalog> awaitTurn(Job job) {
        return LockWaits.outlast(cluster, job, () -> CompletableFuture.completedFuture(catalog()));
    }

    /** Waits until none is in the way of these changes either, and says whether one was. Any other refusal is left to {@link #add}. */
    CompletableFuture<Boolean> awaitTurnOf(Job job, List<CatalogChange> more) {
        int[] tries = {0};
        return LockWaits.outlast(cluster, job, () -> {
            tries[0]++;
            var _ = catalog();
            requireLocksFor(more);
            requireNoneClosingFor(more);
            return CompletableFuture.completedFuture(tries[0] > 1);
        });
    }

    private void requireNoneClosingFor(List<CatalogChange> more) {
        if (base.replacements().drafts().isEmpty()
                || more.stream().noneMatch(CatalogChange.ReplaceView.class::isInstance)) {
            return;
        }
        try {
            var _ = overlaid.apply(tentatively(more));
        } catch (SqlException e) {
            if (ViewLocks.isRefusal(e.error())) {
                throw e;
            }
        }
    }

    /** It gives up its own locks before it waits for others, or two transactions could wait for each other. */
    private CompletableFuture<Done> fillAhead(Job job) {
        return LockWaits.outlast(
                cluster,
                job,
                () -> prepared.fill(job, replaced.requests(), catalog())
                        .thenApply(done -> {
                            var _ = catalog();
                            return done;
                        })
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                prepared.withdraw();
                            }
                        }));
    }

    /** Workers don't wait at a fence, so a new definition could show a transaction's new tables without its staged rows. */
    private CompletableFuture<Done> landInputs(Job job) {
        List<ViewDef> defined = changes.stream()
                .flatMap(change -> switch (change) {
                    case CatalogChange.CreateView(ViewDef view) -> visible.viewOfRelation(view.relation()).stream();
                    case CatalogChange.ReplaceView(ViewDef view) -> visible.viewOfRelation(view.relation()).stream();
                    default -> Stream.empty();
                })
                .toList();
        if (defined.isEmpty()) {
            return Futures.done();
        }
        Set<String> read = new HashSet<>();
        defined.forEach(view -> read.addAll(view.sources()));
        return cluster.jointCommits().land(job, base, table -> read.contains(table.source()));
    }

    private List<CatalogChange> guarded() {
        List<CatalogChange> guarded = new ArrayList<>(fences.passes());
        guarded.addAll(changes);
        if (changes.stream().filter(CatalogChange.ReplaceView.class::isInstance).count() > 1) {
            guarded.add(new CatalogChange.ReplaceAllOrNone());
        }
        return guarded;
    }

    CompletableFuture<Done> commit(Job job, @Nullable TransactionId id) {
        return deferralOfBirths(job)
                .thenCompose(deferral -> LockWaits.outlast(cluster, job, () -> {
                    if (!replaced.isEmpty()) {
                        // Its followers may have other plans by now.
                        var _ = catalog();
                    }
                    return CatalogCommits.commit(
                            cluster, job, Lists.concat(guarded(), deferral), id, unreached::addAll);
                }))
                .exceptionallyCompose(failure -> (Futures.hasState(failure, SqlState.STATEMENT_COMPLETION_UNKNOWN)
                                ? Futures.done()
                                : fences.undo(job))
                        .thenCompose(_ -> CompletableFuture.<Catalog>failedFuture(failure)))
                .thenCompose(changed -> {
                    prepared.forget();
                    dropped.forgetKeptIn(changed);
                    return fences.lift(job, changed);
                })
                .thenCompose(_ -> dropped.awaitGone(job))
                .thenCompose(_ -> replaced.awaitSwitch(job, CatalogChange.onlyReplace(guarded())));
    }

    /** The log places a birth at its latest moments, which must have all that was committed before. Sources that are behind must be awaited. */
    private CompletableFuture<List<CatalogChange>> deferralOfBirths(Job job) {
        if (!new Births(overlaid).areNewSince(base)) {
            return CompletableFuture.completedFuture(List.of());
        }
        return Futures.attempt(() -> job.await(cluster.controller().takeMoment()))
                .thenApply(moment -> {
                    List<String> behind = overlaid.sources().stream()
                            .filter(source -> !moment.frontier().has(source))
                            .toList();
                    return behind.isEmpty() ? List.of() : List.of(new CatalogChange.DeferBirths(behind));
                });
    }

    /** Lets go of what was prepared for a commit that has not happened. */
    void close() {
        prepared.withdraw();
    }

    List<CatalogChange> changes() {
        return List.copyOf(changes);
    }

    TableFences fences() {
        return fences;
    }

    List<String> unreached() {
        return unreached;
    }
}
