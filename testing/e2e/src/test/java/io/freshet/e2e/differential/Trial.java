package io.freshet.e2e.differential;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.Limits;
import io.freshet.plan.TableDef;
import io.freshet.sql.rel.Lists;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one case on both sides, and compares every view after every transaction. */
final class Trial {
    private static final String DATA_EXCEPTIONS = "22";

    private record Watched(ViewDef view, List<Type> types) {}

    /** Time passes through the dates that rows have, and often lands exactly on one. */
    private static final Instant START = Instant.parse("2024-02-28T00:00:00Z");

    private static final List<Duration> TICKS =
            IntStream.of(0, 0, 6, 12, 12, 24).mapToObj(Duration::ofHours).toList();

    private final Case subject;
    private final Oracle oracle;
    private final Dice tuning;
    private final List<Watched> views = new ArrayList<>();

    private final Database database = new Database();
    private final @Nullable Wrappers wrappers;
    private int checks;
    private int nonEmpty;

    private Trial(Case subject, Oracle oracle, boolean wraps) {
        this.wrappers = wraps ? new Wrappers(oracle, database, subject.tuning()) : null;
        this.subject = subject;
        this.oracle = oracle;
        this.tuning = new Dice(subject.tuning());
    }

    static Outcome run(Case subject, Oracle oracle) {
        return run(subject, oracle, false);
    }

    /** @param wraps whether parts of its queries go into plain views and functions */
    static Outcome run(Case subject, Oracle oracle, boolean wraps) {
        try {
            return new Trial(subject, oracle, wraps).run();
        } catch (SQLException refusal) {
            return Outcome.Skipped.byPostgres(refusal);
        } catch (SqlException refusal) {
            return refusal.state() == SqlState.FEATURE_NOT_SUPPORTED
                    ? new Outcome.Skipped(refusal.getMessage())
                    : new Outcome.Failed("refused with " + refusal.state(), refusal.getMessage());
        } catch (RuntimeException | StackOverflowError crash) {
            List<StackTraceElement> trace = Stream.of(crash.getStackTrace())
                    .filter(frame -> frame.getClassName().startsWith("io.freshet"))
                    .limit(6)
                    .toList();
            return new Outcome.Failed(
                    crash.getClass().getSimpleName() + " at " + trace.subList(0, Math.min(2, trace.size())),
                    crash + " " + trace);
        }
    }

    private Outcome run() throws SQLException {
        oracle.reset();
        for (String table : subject.tables()) {
            oracle.defineTable(table);
            database.define(table);
        }
        for (Case.View view : subject.views()) {
            for (int variant : view.variants()) {
                String written = view.query().render(variant);
                String query = wrappers == null ? written : wrappers.wrapped(view.name(variant), written);
                oracle.defineView(view.name(variant), query);
                try {
                    database.define("CREATE MATERIALIZED VIEW " + view.name(variant) + " AS " + query);
                } catch (SqlException refusal) {
                    // PostgreSQL too refuses a constant that fails, but only when it plans.
                    if (refusal.state().code().startsWith(DATA_EXCEPTIONS)) {
                        oracle.query("EXPLAIN TABLE " + view.name(variant));
                    }
                    throw refusal;
                }
                ViewDef defined = database.catalog().view(view.name(variant)).orElseThrow();
                views.add(new Watched(defined, view.types()));
                List<String> columns = Lists.map(defined.columns(), column -> column.name() + " " + column.type());
                if (!columns.equals(oracle.columns(defined.name()))) {
                    return new Outcome.Failed(
                            "columns", columns + " but PostgreSQL has " + oracle.columns(defined.name()));
                }
            }
        }
        if (wrappers != null) {
            wrappers.replaceSome();
            views.replaceAll(watched ->
                    new Watched(database.catalog().view(watched.view.name()).orElseThrow(), watched.types));
        }
        return replay();
    }

    private Outcome replay() throws SQLException {
        Catalog catalog = database.catalog();
        Map<Long, Long> hints = new HashMap<>();
        catalog.tables()
                .forEach(table -> hints.put(table.id(), tuning.pick(List.of(10L, 5_000L, 200_000L, 5_000_000L))));
        Limits limits = subject.tuning() % 3 == 0 ? Cramped.limits(subject.tuning()) : Limits.NONE;
        Engine engine = new Engine(List.copyOf(catalog.views()), catalog, subject.ranges(), hints, limits);
        Instant time = START;
        boolean manyPasses = tuning.percent(50);
        for (int step = 0; step < subject.transactions().size(); step++) {
            time = time.plus(tuning.pick(TICKS));
            oracle.setTime(time);
            engine.setTime(time);
            for (String write : subject.transactions().get(step)) {
                engine.feed(apply(write));
                if (manyPasses) {
                    engine.pass(true);
                }
            }
            engine.finishStep();
            if (Math.floorMod(subject.tuning() / 3 + step, 3) == 0) {
                engine.restart();
            }
            Iterator<Answer> expected = oracle.read(subject.types()).iterator();
            for (Watched watched : views) {
                Optional<Outcome> failure = compare(engine, watched, expected.next(), step);
                if (failure.isPresent()) {
                    return failure.get();
                }
            }
        }
        return new Outcome.Agreed(checks, nonEmpty);
    }

    private Optional<Outcome> compare(Engine engine, Watched watched, Answer expected, int step) {
        Answer actual = engine.read(watched.view, watched.types);
        checks++;
        nonEmpty += expected.isEmpty() ? 0 : 1;
        if (!actual.agreesWith(expected)) {
            return Optional.of(Outcome.Failed.of(watched.view.name(), step, actual, expected));
        }
        // Which of the rows that tie are shown is not PostgreSQL's to say, but must not depend on the history.
        List<Type> untied =
                watched.types.stream().takeWhile(type -> type != Type.TIED).toList();
        if (step < subject.transactions().size() - 1 && untied.equals(watched.types)) {
            return Optional.empty();
        }
        Answer kept = engine.read(watched.view, untied);
        Answer once = engine.recompute(watched.view, untied, database::contents);
        return kept.agreesWith(once)
                ? Optional.empty()
                : Optional.of(new Outcome.Failed(
                        "one-shot rows", watched.view.name() + " has " + kept + ", but in one go " + once));
    }

    /** Runs a write in PostgreSQL, and gives what it changed. */
    private List<Engine.Change> apply(String write) throws SQLException {
        TableDef table = database.catalog().tables().stream()
                .filter(t -> write.startsWith(t.qualifiedName(), write.indexOf("s.t")))
                .findFirst()
                .orElseThrow();
        return database.replace(table, oracle.write(write, table.qualifiedName()));
    }
}
