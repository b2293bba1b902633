package io.freshet.gateway.statement;

import io.freshet.catalog.Catalog;
import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Meters;
import io.freshet.gateway.query.Stored;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Parses and plans for one loop, and remembers the texts that were used most recently. */
public final class Statements {
    public static final int MAX_TEXT_CHARACTERS = 16 << 20;

    /** A longer text is handled off the loop, and not kept. */
    public static final int LIGHT_TEXT_CHARACTERS = 16 << 10;

    /** What even a short statement takes with its plan. */
    private static final int ENTRY_BYTES = 4 << 10;

    /** Lower ids are kept for what is built in. */
    private static final long FIRST_ID = 1L << 32;

    private final SystemObjects system;
    private final Meters meters;
    private final RandomGenerator random;
    private final LinkedHashMap<Key, List<CachedStatement>> cache = new LinkedHashMap<>(16, 0.75f, true);
    private final KeptPlans plans = new KeptPlans();
    private final long capacityBytes;
    private long weight;

    /**
     * Each time zone has its own entry, or sessions in two would keep replacing each other's plans.
     *
     * @param assigned if the text selects the arguments of an EXECUTE, the types of their parameters
     */
    record Key(
            String text,
            List<SqlType> declared,
            List<SqlType> assigned,
            @Nullable String zone) {
        long weight() {
            return Sql.memoryFor(text) + (long) Long.BYTES * (declared.size() + assigned.size()) + ENTRY_BYTES;
        }
    }

    /** @param loops how many caches share an eighth of the gateway's memory */
    public Statements(int loops, SystemObjects system, Meters meters, RandomGenerator random) {
        this.random = random;
        this.capacityBytes = Heap.BYTES / 8 / loops;
        this.system = system;
        this.meters = meters;
    }

    /** Draws the id of a table, view or anything else in the catalog. */
    public static long newId(RandomGenerator random) {
        return random.nextLong(FIRST_ID, Long.MAX_VALUE);
    }

    /** The statements of a text. */
    public CompletableFuture<List<CachedStatement>> parse(
            Job job, String text, List<SqlType> declared, @Nullable String zone) {
        return parse(job, new Key(text, declared, List.of(), zone));
    }

    /** A SELECT whose results are converted as arguments for parameters of these types. */
    public CompletableFuture<List<CachedStatement>> parseArguments(
            Job job, String text, List<SqlType> types, @Nullable String zone) {
        return parse(job, new Key(text, List.of(), types, zone));
    }

    /** A prepared statement as if its client had declared these types for its parameters. */
    public CompletableFuture<CachedStatement> declare(Job job, CachedStatement prepared, List<SqlType> types) {
        return parse(job, prepared.key.text, types, prepared.key.zone).thenApply(List::getFirst);
    }

    private CompletableFuture<List<CachedStatement>> parse(Job job, Key key) {
        String text = key.text;
        if (text.length() > MAX_TEXT_CHARACTERS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a query of " + text.length() + " characters is over the limit of " + MAX_TEXT_CHARACTERS
                            + ": use COPY for bulk data");
        }
        if (text.length() > LIGHT_TEXT_CHARACTERS) {
            return job.offload(() -> {
                job.memory().add(Sql.memoryFor(text));
                return parse(key);
            });
        }
        return CompletableFuture.completedFuture(cached(key, () -> parse(key)));
    }

    public boolean owns(CachedStatement statement) {
        return equals(statement.owner);
    }

    /** This loop's own copy of another loop's statement, which was alone in its text. No plan may be shared between loops. */
    public CachedStatement adopt(CachedStatement foreign) {
        Supplier<List<CachedStatement>> copy =
                () -> List.of(new CachedStatement(foreign.parsed, foreign.key, this, true));
        return (foreign.key.text.length() > LIGHT_TEXT_CHARACTERS ? copy.get() : cached(foreign.key, copy)).getFirst();
    }

    private List<CachedStatement> cached(Key key, Supplier<List<CachedStatement>> make) {
        List<CachedStatement> statements = cache.get(key);
        if (statements == null) {
            statements = make.get();
            // DDL doesn't repeat, and may hold a password.
            if (statements.stream().noneMatch(CachedStatement::isDefinition)) {
                remember(key, statements);
            }
        }
        return statements;
    }

    private void remember(Key key, List<CachedStatement> statements) {
        cache.put(key, statements);
        for (weight += key.weight(); weight > capacityBytes; ) {
            weight -= cache.pollFirstEntry().getKey().weight();
        }
    }

    private List<CachedStatement> parse(Key key) {
        List<Parsed> all = Sql.parse(key.text);
        return all.stream()
                .map(parsed -> new CachedStatement(parsed, key, this, all.size() == 1))
                .toList();
    }

    /** Plans a statement that is not a command, against the catalog as the transaction sees it, if its user may run it. */
    public CompletableFuture<Planned> plan(
            Job job, CachedStatement statement, Transaction transaction, @Nullable String zone) {
        return plan(job, statement, transaction, transaction.catalog(), zone, statement.literalZone(zone));
    }

    /** Plans a statement again that has changed the time zone while it runs. Its names and literals stay as they are. */
    public CompletableFuture<Planned> planInZone(
            Job job, CachedStatement statement, Transaction transaction, Planned running, @Nullable String zone) {
        return plan(job, statement, transaction, running.catalog(), zone, running.literalZone());
    }

    /** What {@link #plan} would give outside a transaction, if that takes no planning. */
    public static @Nullable Planned readyPlan(
            CachedStatement statement, Catalog catalog, User user, Settings settings) {
        return readyPlan(statement, catalog, user, settings, settings.zone(), statement.literalZone(settings.zone()));
    }

    @SuppressWarnings("ReferenceEquality") // Two transactions' uncommitted catalogs may have the same version.
    private static @Nullable Planned readyPlan(
            CachedStatement statement,
            Catalog catalog,
            User user,
            Settings settings,
            @Nullable String zone,
            @Nullable String literalZone) {
        Planned known = statement.planned(user.searchPath(catalog, settings));
        return known != null
                        && known.catalog() == catalog
                        && Objects.equals(known.zone(), zone)
                        && Objects.equals(known.literalZone(), literalZone)
                ? known.allowedFor(user)
                : null;
    }

    private CompletableFuture<Planned> plan(
            Job job,
            CachedStatement statement,
            Transaction transaction,
            Catalog catalog,
            @Nullable String zone,
            @Nullable String literalZone) {
        Planned known = readyPlan(statement, catalog, transaction.user(), transaction.settings(), zone, literalZone);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        if (!statement.isDefinition()) {
            plans.add(statement, catalog);
        }
        meters.plans().increment();
        // A generator of its own, since a long statement is planned off the loop.
        RandomGenerator ids = new SplittableRandom(random.nextLong());
        Environment environment = new Environment(
                catalog,
                system,
                () -> newId(ids),
                transaction.nowMicros(),
                transaction.user().roleIn(catalog),
                transaction.user().searchPath(catalog, transaction.settings()),
                zone,
                literalZone);
        Stored stored = new Stored(transaction::isStored, transaction.catalogUnderDefinitions());
        Supplier<Planned> planning = () -> {
            Planned planned = Planned.of(
                    catalog,
                    zone,
                    literalZone,
                    statement.key.assigned.isEmpty()
                            ? Sql.bind(statement.parsed, environment, statement.key.declared)
                            : Sql.bindArguments(statement.parsed, environment, statement.key.assigned),
                    stored);
            // A short text can hold big constants, which the cache doesn't weigh.
            job.memory().add(Allowance.spent());
            statement.setPlanned(planned, !statement.isDefinition() && Allowance.spent() == 0);
            return planned;
        };
        // What DDL takes grows with the catalog.
        boolean heavy = statement.length() > LIGHT_TEXT_CHARACTERS || statement.isDefinition();
        return (heavy ? job.offload(planning) : job.evaluate(planning))
                .thenApply(planned -> planned.allowedFor(transaction.user()));
    }
}
