package io.freshet.e2e.simulation.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.Keys;
import io.freshet.connect.api.Numbering;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.connect.api.TwoReadings;
import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.sim.Simulation;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An upstream whose own positions are {@link Counters}, with what its connector has in common with others of that shape. */
abstract class NumberedModel implements SimulatedConnector {
    private static final Codec<Pair> PAIR = Codec.of(Pair.class);

    record Pair(Counters first, Counters second) {}

    /**
     * What some rows show of the upstream.
     *
     * @param lastNanos when the latest commit among them was made
     * @param missedNanos when the earliest that they lack was
     */
    record Shown(long lastNanos, long missedNanos) {}

    final Simulation sim;
    final SourceDef source;
    final Flaw flaw;
    boolean isFlaky;

    NumberedModel(Simulation sim, SourceDef source, Flaw flaw) {
        this.sim = sim;
        this.source = source;
        this.flaw = flaw;
    }

    abstract void commit();

    /** Does something that the connector must survive. */
    abstract void strike();

    abstract Counters acknowledged();

    /** Its tables, as the connector would describe them now. */
    abstract ModelDescription describe(ModelDescription known);

    /** A query for all its rows. The last of its three columns tells the table. */
    abstract String query();

    /** Fails unless these rows, of which it ignores other models', are a state that it may show. */
    abstract Shown check(Map<List<Long>, Long> rows);

    abstract ProbeReadings.Finding find(Pair readings, RecentLog log);

    abstract Feed connect(Watch link, Standing log, Consumer<Observation> observer);

    @Override
    public String kind() {
        return source.kind();
    }

    @Override
    public Connector.Link link(Env loop, SourceDef defined, Connector.Host host) {
        return new Watch(loop, defined);
    }

    @Override
    public SourceProbe probe(Env loop, SourceDef defined, CaptureLog log) {
        return new TwoReadings<>(loop, defined.name(), log, new TwoReadings.Servers<Counters>() {
            private boolean closed;

            @Override
            public void readFirst(Consumer<Counters> reading) {
                travel(() -> {
                    Counters now = acknowledged();
                    travel(() -> reading.accept(now));
                });
            }

            @Override
            public void readSecond(Counters first, Consumer<byte[]> readings) {
                readFirst(second ->
                        readings.accept(PAIR.encode(new Pair(first, flaw == Flaw.SAMPLES_ONCE ? first : second))));
            }

            @Override
            public byte[] asBoth(Counters only) {
                return PAIR.encode(new Pair(only, only));
            }

            @Override
            public boolean isAnswering() {
                return true;
            }

            @Override
            public void close() {
                closed = true;
            }

            private void travel(Runnable arrival) {
                long most = loop.random().nextInt(20) == 0 ? 12_000_000 : 2_000_000;
                loop.schedule(Duration.ofNanos(loop.random().nextLong(1, most)), () -> {
                    if (!closed) {
                        arrival.run();
                    }
                });
            }
        });
    }

    boolean strikes(int times) {
        return isFlaky && sim.random().nextInt(times) == 0;
    }

    static Slice keyOf(long key) {
        return Slice.of(Keys.start(new RowBuilder(), Keys.WHOLE).addWord(key));
    }

    static Slice rowOf(long key, long value, long table) {
        return Slice.of(new RowBuilder().addWord(key).addWord(value).addWord(table));
    }

    /** The values of one table among a view's rows, by their keys. */
    static Map<Long, Long> tableIn(Map<List<Long>, Long> rows, long table) {
        Map<Long, Long> values = new TreeMap<>();
        rows.forEach((row, count) -> {
            if (row.getLast() == table) {
                assertThat(values.put(row.get(0), row.get(1)) == null && count == 1)
                        .as("row %s %s", row, CaptureScenario.WRONG_ROWS)
                        .isTrue();
            }
        });
        return values;
    }

    final class Watch implements Connector.Link {
        final Env env;
        final SourceDef defined;
        long ticket;

        Watch(Env env, SourceDef defined) {
            this.env = env;
            this.defined = defined;
        }

        @Override
        public Connection connect(Standing log, Consumer<Observation> observer) {
            return NumberedModel.this.connect(this, log, observer).open();
        }

        @Override
        public Optional<Description> describe(Origin origin) {
            return Optional.of(ModelDescription.CODEC.decode(origin.tables()));
        }

        @Override
        public ProbeReadings probe(long latest, byte[] readings) {
            ticket = latest;
            Pair pair = PAIR.decode(readings);
            return log -> log.standing().cursor() == null
                            || !Counters.of(log.standing().cursor()).covers(pair.second)
                    ? new ProbeReadings.Finding.Pending()
                    : find(pair, log);
        }

        /** So that a deposed leader often goes on with its numbering. */
        @Override
        public void checkAwaited(Consumer<Boolean> answer) {
            answer.accept(env.random().nextBoolean());
        }

        @Override
        public SourceStatus.Servers servers() {
            return new SourceStatus.Servers(null, kind(), 0, 0, List.of(), null);
        }

        @Override
        public void close() {}
    }

    /** One connection. Its answers come in the order in which they were given. */
    abstract class Feed implements Connection {
        final Watch link;
        final Numbering numbering;
        ModelDescription tables;
        Counters cursor;

        private final Standing log;
        private final Consumer<Observation> observer;
        private boolean closed;

        Feed(Watch link, Standing log, Consumer<Observation> observer) {
            assertThat(log.misfitTable())
                    .as("%s: %s", CaptureScenario.WRONG_ROWS, log.invalid())
                    .isNull();
            this.link = link;
            this.log = log;
            this.observer = observer;
            this.numbering = new Numbering(log.head());
            this.tables = log.origin() == null
                    ? ModelDescription.NONE
                    : ModelDescription.CODEC.decode(log.origin().tables());
            this.cursor = log.cursor() == null ? Counters.NONE : Counters.of(log.cursor());
        }

        /** Whether the upstream still has what comes after the cursor. */
        abstract boolean canGoOn();

        /** Sets the cursor for a new snapshot, and gives the tables that may keep their ids. */
        abstract ModelDescription startAgain();

        /** Tells the next batch, which has this ticket. */
        abstract void fetch(long ticket);

        Feed open() {
            boolean lost = log.cursor() == null
                    || log.invalid() != null
                    || log.origin().resyncs() != link.defined.resyncs()
                    || !canGoOn();
            soon(5, () -> tell(lost ? new Observation.Lost("its stream can't go on") : new Observation.Opened(null)));
            return this;
        }

        @Override
        public void restart(Catalog catalog, long after, boolean forgotten) {
            soon(5, () -> {
                ModelDescription kept = startAgain();
                numbering.reach(after + 1);
                tables = new ModelDescription(
                        Math.max(tables.revision(), catalog.revisionOf(link.defined)) + 1,
                        describe(forgotten ? ModelDescription.NONE : kept).entries());
                tell(new Observation.Restarted(numbering.head(), origin()));
            });
        }

        @Override
        public void stream(Origin origin) {
            tables = ModelDescription.CODEC.decode(origin.tables());
            soon(10, () -> {
                if (!canGoOn() || strikes(500)) {
                    tell(new Observation.Ended(Stall.waiting("the stream broke")));
                } else {
                    fetch(link.ticket);
                }
            });
        }

        @Override
        public void expedite(long position) {
            numbering.reach(position);
        }

        @Override
        public void adopted(boolean counted) {
            throw new AssertionError("nothing was drafted");
        }

        @Override
        public void pin(long request, Part part, long after) {
            throw new AssertionError("no part is counted");
        }

        @Override
        public void unpin(long request) {
            throw new AssertionError("no part is counted");
        }

        @Override
        public void close() {
            closed = true;
        }

        Origin origin() {
            return new Origin(
                    new HistoryId(kind().getBytes(UTF_8)),
                    link.defined.resyncs(),
                    numbering.head(),
                    tables.encode(),
                    new byte[0]);
        }

        void tell(Observation observation) {
            observer.accept(observation);
        }

        void soon(int mostMillis, Runnable step) {
            link.env.schedule(Duration.ofNanos(link.env.random().nextLong(100_000, mostMillis * 1_000_000L)), () -> {
                if (!closed) {
                    step.run();
                }
            });
        }
    }
}
