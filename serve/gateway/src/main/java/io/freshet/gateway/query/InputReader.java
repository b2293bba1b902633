package io.freshet.gateway.query;

import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.Premise;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.Wanted;
import io.freshet.source.Operation;
import io.freshet.source.SourceProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the inputs of one execution of a query, each from the cheapest place that keeps them at one moment. */
final class InputReader {
    private final Cluster cluster;
    private final Job job;
    private final ReadScope scope;
    private final Bindings bindings;

    private final CompiledQuery query;
    private final List<Input> inputs;

    private final List<Input.View> views;
    private final List<Input.Table> tables;
    private final PrimaryAtMoment agreement;
    private final InputOpener opener;
    private final TransactionReads agreed;

    /** The source, if any, whose tables are read at its primary. Other tables are read from replicas. */
    @Nullable
    String primary;

    /** The source whose primary could answer, but is spared a long scan. */
    private @Nullable String spared;

    /** Whether the last read at that primary has failed, before any other input was opened. */
    boolean failedAtPrimary;

    InputReader(
            Cluster cluster,
            Job job,
            ReadScope scope,
            SystemRows system,
            CompiledQuery query,
            Bindings bindings,
            long limit) {
        this.cluster = cluster;
        this.job = job;
        this.scope = scope;
        this.opener = new InputOpener(cluster, job, scope, system, query, bindings, limit);
        this.bindings = bindings;
        this.query = query;
        this.inputs = query.inputs;
        this.views = only(Input.View.class);
        this.tables = only(Input.Table.class);
        this.agreement = new PrimaryAtMoment(cluster, job, scope);
        this.agreed = new TransactionReads(cluster, job, scope, query, views, tables, this);
        this.primary = choosePrimary();
    }

    /** Says by what names the query has found its views. */
    InputReader under(List<Premise> found) {
        opener.names = found;
        return this;
    }

    private <T extends Input> List<T> only(Class<T> kind) {
        List<T> found = new ArrayList<>(1);
        for (Input input : inputs) {
            if (kind.isInstance(input)) {
                found.add(kind.cast(input));
            }
        }
        return found;
    }

    boolean isReadAtPrimary(Input.Table table) {
        return table.source().equals(primary);
    }

    private @Nullable String choosePrimary() {
        if (tables.isEmpty()) {
            return null;
        }
        List<String> sources =
                tables.stream().map(Input.Table::source).distinct().toList();
        if (sources.size() == 1
                && cluster.catalog().followed(sources.getFirst()).isEmpty()
                && views.isEmpty()
                && (scope.writable() || scope.snapshot() == null)) {
            return sources.getFirst();
        }
        return sources.stream().filter(scope::willWriteTo).findFirst().orElse(null);
    }

    /**
     * Finds out how big the tables are, where that matters, and leaves a long scan to the replicas unless the transaction needs
     * the primary's rows, or they are behind. There it holds up no commit, and its rows stream.
     *
     * @param enough how many rows of any one input will do
     */
    CompletableFuture<InputSizes> plan(long enough) {
        boolean mayMove = primary != null && scope.snapshot() == null && !scope.willWriteTo(primary);
        if (tables.isEmpty()
                || (inputs.size() == 1
                        && (!mayMove || enough < Long.MAX_VALUE || InputSizes.hasEquality(tables.getFirst())))) {
            return CompletableFuture.completedFuture(opener.sizes);
        }
        return InputSizes.of(cluster, job, tables).thenCompose(found -> {
            opener.sizes = found;
            Input.Table longOne = mayMove
                    ? tables.stream().filter(found::isLongScan).findFirst().orElse(null)
                    : null;
            return longOne == null
                    ? CompletableFuture.completedFuture(found)
                    : ReplicaScan.isPrompt(cluster, job, longOne.scan().table()).thenApply(isPrompt -> {
                        spared = isPrompt ? primary : null;
                        primary = isPrompt ? null : primary;
                        return found;
                    });
        });
    }

    CompletableFuture<List<Answer>> open(long enough) {
        scope.giveWayIfHeldUp(job);
        return plan(enough)
                .thenCompose(_ -> read(enough))
                .exceptionallyCompose(failure -> {
                    if (spared != null && Futures.hasState(failure, SqlState.CANNOT_CONNECT_NOW)) {
                        primary = spared;
                        return read(enough);
                    }
                    // A lone statement leaves nothing behind at a primary that finds its rows too many.
                    if (primary == null
                            || !scope.isAlone()
                            || scope.willWriteTo(primary)
                            || !Futures.hasState(failure, SqlState.PROGRAM_LIMIT_EXCEEDED)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    primary = null;
                    return InputSizes.of(cluster, job, tables).thenCompose(found -> {
                        opener.sizes = found;
                        return read(enough);
                    });
                })
                .exceptionallyCompose(this::requireOneStateOfError)
                .thenCompose(agreed::requireOneState);
    }

    /** An error that a row has caused is an answer too. */
    private CompletableFuture<List<Answer>> requireOneStateOfError(Throwable failure) {
        CompletableFuture<List<Answer>> failed = CompletableFuture.failedFuture(failure);
        return Futures.isDataError(failure) ? agreed.requireOneState(List.of()).thenCompose(_ -> failed) : failed;
    }

    private CompletableFuture<List<Answer>> read(long enough) {
        int elsewhere = views.size() + tablesOutside(primary).size();
        Lookup lookup = query.lookup;
        // The source whose present rows the statement combines with its other inputs.
        String present = lookup != null ? lookup.table().source() : primary;
        if (elsewhere == 0 && (primary == null || primary.equals(present))) {
            return readRepeatably(enough).thenCompose(fromPrimary -> openAll(fromPrimary, null));
        }
        if (elsewhere == 0) {
            return lockWrittenTable()
                    .thenCompose(_ -> readOtherPrimary(Check.notNull(present, "the written source"), enough));
        }
        boolean isOneView = elsewhere == 1 && views.size() == 1 && scope.snapshot() == null;
        return lockWrittenTable().thenCompose(_ -> readAtPrimary(enough)).thenCompose(fromPrimary -> {
            if (!isOneView) {
                return openAtMoment(fromPrimary, present);
            }
            return present == null ? openAll(fromPrimary, null) : openAsItStands(fromPrimary, present);
        });
    }

    /** Once a repeatable transaction's answers have changed, the replicas answer for it, at the last position at which those held. */
    private CompletableFuture<Map<Input, List<RowBatch>>> readRepeatably(long enough) {
        String source = primary;
        MixedReads mixed = source == null ? null : scope.mixedReads();
        if (source == null || mixed == null || !scope.mayOutdate(source)) {
            return readAtPrimary(enough);
        }
        long version = mixed.firstVersions.computeIfAbsent(
                source, _ -> cluster.catalog().version());
        return readAtPrimary(enough).exceptionallyCompose(failure -> {
            CompletableFuture<Map<Input, List<RowBatch>>> failed = CompletableFuture.failedFuture(failure);
            if (!Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE)
                    || !scope.mayOutdate(source)
                    || cluster.catalog().version() != version) {
                return failed;
            }
            // A transaction that will go on to write is better off with its conflict than with a wait for the replicas.
            return ReplicaScan.isPrompt(cluster, job, tables.getFirst().scan().table())
                    .thenCompose(isPrompt -> isPrompt && turnToThePast(source, mixed)
                            ? CompletableFuture.completedFuture(Map.of())
                            : failed);
        });
    }

    private boolean turnToThePast(String source, MixedReads mixed) {
        scope.outdate(source).ifPresent(position -> mixed.pastPositions.put(source, position));
        Long position = mixed.pastPositions.get(source);
        if (position != null
                && Frontier.of(source, position).covers(scope.minFrontier().join(scope.birthOf(opener.names)))) {
            opener.pastPosition = position;
        }
        return opener.pastPosition != null;
    }

    /** A retry locks what it reads. The keys of its write are not known yet, so it locks the whole table. */
    private CompletableFuture<?> lockWrittenTable() {
        Lookup lookup = query.lookup;
        return lookup == null || !scope.isLocking()
                ? Futures.done()
                : scope.read(
                        job, lookup.table().source(), List.of(lookup.ofAllKeys().watching()));
    }

    /** Another source's primary answers at some time after both heads have been asked for. */
    private CompletableFuture<List<Answer>> readOtherPrimary(String written, long enough) {
        return Futures.all(List.of(head(written), head(Check.notNull(primary, "the source that is read"))))
                .thenCompose(heads -> readAtPrimary(enough)
                        .thenCompose(fromPrimary -> agreeing(
                                written, heads.getFirst().join(heads.getLast()), () -> openAll(fromPrimary, null))));
    }

    /** Where a source stands. A read of it outlasts a failover, which this doesn't, so it then settles for an earlier position. */
    private CompletableFuture<Frontier> head(String source) {
        Frontier known = cluster.controller().heads().join(Frontier.of(source, 0));
        return cluster.summary(job, source)
                .thenApply(summary -> Frontier.of(
                        source, summary.map(SourceProbe.Summary::head).orElse(known.position(source))));
    }

    /** Reads the only view without waiting for a new moment, which takes the controller and the replicas, if its own will do. */
    private CompletableFuture<List<Answer>> openAsItStands(Map<Input, List<RowBatch>> fromPrimary, String present) {
        return opener.readView(new Input.View(views.getFirst().view(), Exprs.FALSE, Wanted.ALL), Exprs.TRUE, null)
                .thenCompose(none -> validAt(none.moment().frontier(), present))
                // A row that the view fails on may have been mended since.
                .exceptionally(_ -> Optional.empty())
                .thenCompose(frontier -> frontier.isEmpty()
                        ? openAtMoment(fromPrimary, present)
                        : openAll(fromPrimary, null)
                                .thenCompose(answers -> keepIfAgreeing(answers, present, frontier.get()))
                                .exceptionallyCompose(
                                        failure -> Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE)
                                                        && agreement.mayTryAnother()
                                                ? openAtMoment(fromPrimary, present)
                                                : CompletableFuture.failedFuture(failure)));
    }

    /** A frontier with this source, no later than one at which the view's version, or any later one, held. It is empty if a moment is better. */
    private CompletableFuture<Optional<Frontier>> validAt(Frontier version, String present) {
        return head(present)
                .thenCompose(head -> origins(present)
                        .areQuietSince(cluster, job, version)
                        .thenApply(isCurrent -> isCurrent
                                ? Optional.of(version.join(head))
                                : Optional.of(version)
                                        .filter(_ -> version.has(present)
                                                && !scope.isLocking()
                                                && !cluster.controller().isConnected())));
    }

    private CompletableFuture<List<Answer>> keepIfAgreeing(List<Answer> answers, String present, Frontier frontier) {
        return agreeing(present, frontier, () -> CompletableFuture.completedFuture(answers))
                .whenComplete((_, failure) -> closeIfFailed(answers, failure));
    }

    private CompletableFuture<List<Answer>> openAtMoment(
            Map<Input, List<RowBatch>> fromPrimary, @Nullable String present) {
        SortedSet<String> sources = new TreeSet<>();
        views.forEach(input -> sources.addAll(input.view().sources()));
        tables.forEach(table -> sources.add(table.source()));
        if (present != null) {
            sources.add(present);
        }
        Snapshot shared = scope.snapshot();
        Snapshot snapshot = shared != null ? shared : new Snapshot(cluster);
        CompletableFuture<List<Answer>> opened = snapshot.read(
                job,
                sources,
                scope,
                agreement::mayTryAnother,
                at -> Futures.attempt(() -> {
                    requireCopied(at.moment());
                    if (shared != null && !at.moment().frontier().covers(scope.birthOf(opener.names))) {
                        throw new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "this role came to read a view of this query after this transaction's moment");
                    }
                    views.forEach(input -> at.requireSwitched(input.view()));
                    if (shared != null) {
                        views.forEach(input -> at.requireExisted(input.view(), cluster.catalog()));
                    }
                    tables.forEach(table -> at.requireSameNames(table, cluster.catalog()));
                    return (present == null
                                    ? openAll(fromPrimary, at)
                                    : agreeing(present, at.moment().frontier(), () -> openAll(fromPrimary, at)))
                            .whenComplete((_, failure) -> {
                                if (failure == null || Futures.isDataError(failure)) {
                                    agreed.noteReplicaReads(at.moment());
                                }
                            });
                }));
        return shared != null ? opened : Futures.andFinally(opened, snapshot::close);
    }

    /**
     * Holds all that the statement sees of a source's present to one moment with the other inputs, which held at a frontier: its query's
     * reads now, and what its write finds once that has run.
     */
    private CompletableFuture<List<Answer>> agreeing(
            String present, Frontier frontier, Supplier<CompletableFuture<List<Answer>>> open) {
        // A transaction's own moment binds its other statements too.
        Basis basis = scope.snapshot() != null
                ? Basis.only(frontier.position(present))
                : new Basis(frontier.position(present), () -> origins(present).areQuietSince(cluster, job, frontier));
        List<TableRead> reads = tables.stream()
                .filter(table -> table.source().equals(present) && isReadAtPrimary(table))
                .map(this::readOf)
                .toList();
        return agreement.check(reads, basis).thenCompose(_ -> open.get()).thenApply(answers -> {
            if (query.lookup != null) {
                FoundRows.expect(job, query.lookup, agreement, basis);
            }
            return answers;
        });
    }

    private Origins origins(String present) {
        return new Origins(query.catalog(), query.views(), tablesOutside(present.equals(primary) ? present : null));
    }

    List<TableDef> tablesOutside(@Nullable String source) {
        return tables.stream()
                .filter(table -> !table.source().equals(source))
                .map(table -> table.scan().table())
                .toList();
    }

    static void closeIfFailed(List<Answer> answers, @Nullable Throwable failure) {
        if (failure != null) {
            answers.forEach(answer -> answer.rows().close());
        }
    }

    TableRead readOf(Input.Table table) {
        return new TableRead(table, bindings);
    }

    /** The catalog is no older than the moment, so it knows of each copy of a PostgreSQL table that had ended by then. */
    private void requireCopied(Moment moment) {
        FollowedTables followed = new FollowedTables(cluster.catalog());
        for (Input.Table input : tables) {
            TableDef table = input.scan().table();
            if (table.isDeclared() && table.isTentative()) {
                throw SqlException.unsupported("reading a table of a topic in the transaction that declares it");
            }
            if (followed.isAltered(table)) {
                throw new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "table " + table.qualifiedName()
                                + (table.isDeclared() ? " was dropped or begun again" : " was altered in its database")
                                + " as it was read");
            }
            if (!followed.isReadyAt(table, moment.frontier())) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "table " + table.qualifiedName() + " was being copied at this transaction's moment");
            }
        }
    }

    private CompletableFuture<Map<Input, List<RowBatch>>> readAtPrimary(long enough) {
        return readAtPrimary(enough, scope::read);
    }

    private interface PrimaryReader {
        CompletableFuture<List<List<RowBatch>>> read(Job job, String source, List<Operation> reads);
    }

    private CompletableFuture<Map<Input, List<RowBatch>>> readAtPrimary(long enough, PrimaryReader reader) {
        if (primary == null) {
            return CompletableFuture.completedFuture(Map.of());
        }
        List<Input.Table> own = tables.stream().filter(this::isReadAtPrimary).toList();
        List<Operation> reads = new ArrayList<>();
        for (Input.Table table : own) {
            Operation.Scan scan = table.scan();
            if (enough < scan.limit()) {
                scan = new Operation.Scan(scan.table(), scan.where(), scan.outputs(), enough);
            }
            reads.add(new Operation.Read(scan, Constants.encode(bindings), bindings.nowMicros()));
        }
        String source = primary;
        return cluster.reach(job, source, scope.minFrontier())
                .thenCompose(_ -> reader.read(job, source, reads))
                .whenComplete((_, failure) -> failedAtPrimary = failure != null && Futures.isDataError(failure))
                .thenApply(results -> {
                    Map<Input, List<RowBatch>> rows = new HashMap<>();
                    for (int i = 0; i < own.size(); i++) {
                        rows.put(own.get(i), results.get(i));
                    }
                    return rows;
                });
    }

    private CompletableFuture<List<Answer>> openAll(
            Map<Input, List<RowBatch>> fromPrimary, Snapshot.@Nullable Pinned at) {
        if (inputs.size() == 1) {
            return opener.open(inputs.getFirst(), Exprs.TRUE, fromPrimary, at).thenApply(List::of);
        }
        BiFunction<Input, Expr, CompletableFuture<Answer>> open =
                (input, values) -> opener.open(input, values, fromPrimary, at);
        return query.links.isEmpty()
                ? Futures.all(inputs.stream()
                        .map(input -> open.apply(input, Exprs.TRUE))
                        .toList())
                : JoinedInputs.open(job, query, order(), open);
    }

    /** The places of the inputs, the likeliest to be short first. */
    List<Integer> order() {
        return JoinedInputs.order(
                query,
                place -> inputs.get(place) instanceof Input.Table table && isReadAtPrimary(table)
                        ? 0
                        : opener.sizes.guess(inputs.get(place)));
    }
}
