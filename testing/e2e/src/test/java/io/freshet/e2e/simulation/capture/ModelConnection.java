package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.connect.api.Change;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.ChunkRows;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Cut;
import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Keys;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.postgres.server.Mark;
import io.freshet.postgres.server.Timeline;
import io.freshet.source.log.RowBlock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A connection to a {@link ModelCluster}. Like PostgreSQL's, its stream says nothing of DDL, and its catalog is that of the present. */
final class ModelConnection implements Connection {
    /** So that every leaf takes several chunks. */
    private static final int MOST_ROWS = 5;

    private final ModelConnector.ModelLink link;
    private final ModelCluster cluster;
    private final ModelCluster.Run run;
    private final RandomGenerator random;
    private final Consumer<Observation> observer;
    private final Deque<Change> decoded = new ArrayDeque<>();
    private final Map<Long, ModelCluster.Snapshot> pins = new HashMap<>();
    private final Set<Long> unpinned = new HashSet<>();
    private final TreeMap<Long, Long> decodableAt = new TreeMap<>();
    private ModelDescription tables;
    private long position;
    private long resumesAtNanos = Long.MIN_VALUE;
    private boolean closed;

    /** Whether the drafts so far are of a transaction that will be rolled back. */
    private boolean doomed;

    private ModelCluster.@Nullable Commit adopting;

    ModelConnection(ModelConnector.ModelLink link, Standing log, Consumer<Observation> observer) {
        this.link = link;
        this.cluster = link.cluster;
        this.run = cluster.primary();
        this.random = link.env.random();
        this.observer = observer;
        this.position = log.head();
        Origin origin = log.origin();
        this.tables = origin == null ? ModelDescription.NONE : ModelDescription.CODEC.decode(origin.tables());
        assertThat(log.misfitTable())
                .as("%s: %s", CaptureScenario.WRONG_ROWS, log.invalid())
                .isNull();
        answer(() -> origin == null
                        || origin.resyncs() != link.source.resyncs()
                        || log.invalid() != null
                        || cluster.slots.getOrDefault(link.source.name(), Long.MAX_VALUE) > log.head()
                ? new Observation.Lost("it has no slot")
                : new Observation.Opened(null));
    }

    @Override
    public void restart(Catalog catalog, long after, boolean forgotten) {
        answer(() -> {
            if (cluster.decodable() <= after || cluster.hasInvisibleDdl()) {
                expedite(after + 1);
                return new Observation.Ended(Stall.waiting("a slot can't be made yet"));
            }
            position = cluster.decodable();
            cluster.slots.put(link.source.name(), position);
            cluster.snapshots++;
            tables = new ModelDescription(
                    Math.max(tables.revision(), catalog.revisionOf(link.source)) + 1,
                    describe(forgotten ? ModelDescription.NONE : tables).entries());
            return new Observation.Restarted(position, origin(cluster.primary().timeline));
        });
    }

    @Override
    public void stream(Origin origin) {
        answer(() -> {
            if (!cluster.slots.containsKey(link.source.name()) || cluster.strikes(1000)) {
                return new Observation.Ended(Stall.waiting("the stream broke"));
            }
            if (cluster.hasInvisibleDdl()) {
                return new Observation.Batch(null, null, List.of(), 0);
            }
            tables = ModelDescription.CODEC.decode(origin.tables());
            decode();
            List<Change> changes = new ArrayList<>();
            while (!decoded.isEmpty()
                    && link.env.nanoTime() >= resumesAtNanos
                    && (changes.isEmpty() || random.nextInt(10) > 0)) {
                changes.add(decoded.remove());
                if (cluster.draftMillis > 0 && changes.getLast() instanceof Change.Draft && random.nextInt(3) == 0) {
                    resumesAtNanos = link.env.nanoTime() + 1_000_000L * random.nextInt(cluster.draftMillis);
                }
            }
            Timeline timeline =
                    link.flaw == Flaw.IGNORES_PROMOTIONS ? Timeline.of(origin.historyId()) : cluster.primary().timeline;
            Observation.Described described = look(timeline);
            return new Observation.Batch(
                    described != null || timeline.equals(Timeline.of(origin.historyId())) ? null : origin(timeline),
                    described,
                    changes,
                    link.ticket);
        });
    }

    @Override
    public void adopted(boolean counted) {
        ModelCluster.Commit commit = Objects.requireNonNull(adopting);
        adopting = null;
        seal(commit, counted || link.flaw == Flaw.TRUSTS_DRAFTS ? List.of() : commit.work.writes());
    }

    @Override
    public void expedite(long wanted) {
        if (wanted > cluster.primary().inserted) {
            cluster.writeWithoutCommit();
        }
        if (wanted > cluster.primary().flushed) {
            cluster.flush(cluster.primary(), cluster.primary().inserted);
        }
    }

    @Override
    public void snapshot(Chunk chunk) {
        answerAfter(cluster.chunkMillis, () -> {
            ModelDescription.Entry entry = tables.withId(chunk.tableId()).orElse(null);
            if (entry == null
                    || isBusy(chunk.after())
                    || cluster.locked.contains(entry.table().name())
                    || unpinned.contains(chunk.pin())) {
                return new Observation.Refused(chunk.request(), Observation.Refused.Cause.BUSY, "it is locked");
            }
            ModelCluster.Snapshot now = cluster.snapshot();
            ModelTable table = now.tables().get(entry.table().name());
            long id = chunk.part().segments().getFirst().id();
            ModelTable.Leaf present = table.leaves().get(id);
            ModelTable.Leaf leaf = (chunk.pin() == 0 ? now : pins.get(chunk.pin()))
                    .tables()
                    .get(table.name())
                    .leaves()
                    .get(id);
            if (present == null || leaf == null || cluster.strikes(50)) {
                return new Observation.Refused(chunk.request(), Observation.Refused.Cause.FAILED, "it failed");
            }
            // A new file has no row that an old snapshot sees.
            List<ModelTable.Row> rows = leaf.file() != present.file()
                    ? List.of()
                    : switch (chunk.rows()) {
                        case Chunk.Range range ->
                            List.copyOf(
                                    leaf.rows().subMap(range.from(), range.to()).values());
                        case Chunk.KeyRange _ -> throw new AssertionError("no segment is read by key");
                        case Chunk.Named named ->
                            leaf.rows().values().stream()
                                    .filter(row -> named.keys().stream()
                                            .map(Slice::of)
                                            .anyMatch(keyOf(table, id, row)::equals))
                                    .toList();
                    };
            if (rows.size() > MOST_ROWS) {
                return new Observation.Refused(chunk.request(), Observation.Refused.Cause.TOO_BIG, "it is too big");
            }
            cluster.reads.add(new ModelCluster.Read(chunk, rows.size()));
            List<RowBlock> blocks = new ArrayList<>();
            for (ModelTable.Row row : rows) {
                ModelTable.Row read = table.swapped() == entry.swapped()
                        ? row
                        : new ModelTable.Row(row.key(), row.doc(), row.value());
                ChunkRows one = new ChunkRows(chunk.part(), 0);
                one.add(keyOf(table, id, read), rowOf(read, false));
                blocks.addAll(one.finish());
            }
            return new Observation.Read(
                    chunk.request(),
                    blocks,
                    link.flaw == Flaw.LETS_CHUNKS_OVERTAKE ? 0 : now.upto(),
                    ModelTable.ADDRESSES);
        });
    }

    @Override
    public void pin(long request, Part part, long after) {
        answer(() -> {
            if (isBusy(after)) {
                return new Observation.Refused(request, Observation.Refused.Cause.BUSY, "a commit is not visible");
            }
            ModelCluster.Snapshot taken = cluster.snapshot();
            pins.put(request, taken);
            return new Observation.Pinned(request, new Cut() {
                @Override
                public long upto() {
                    return taken.upto();
                }

                @Override
                public Cut.Sight of(long committed, int xid) {
                    boolean seen = committed <= taken.upto()
                            && (link.flaw == Flaw.TAKES_SNAPSHOTS_FOR_PREFIXES
                                    || !taken.running().contains(xid));
                    return cluster.strikes(10) ? Cut.Sight.UNKNOWN : seen ? Cut.Sight.SEEN : Cut.Sight.UNSEEN;
                }
            });
        });
    }

    @Override
    public void unpin(long request) {
        assertThat(unpinned.add(request)).isTrue();
    }

    @Override
    public void close() {
        closed = true;
    }

    private boolean isBusy(long after) {
        return link.flaw != Flaw.IGNORES_INVISIBLE_COMMITS
                && cluster.invisible().anyMatch(commit -> commit.position <= after);
    }

    private ModelDescription describe(ModelDescription known) {
        return known.following(link.source.name(), cluster.snapshot().tables().values(), random);
    }

    private Observation.@Nullable Described look(Timeline timeline) {
        ModelDescription before = tables;
        tables = describe(before);
        if (tables.equals(before)) {
            return null;
        }
        Set<Long> altered = tables.entries().stream()
                .filter(entry -> before.withId(entry.table().id())
                        .filter(was -> link.flaw == Flaw.OVERLOOKS_RENAMINGS
                                ? !was.parts().equals(entry.parts())
                                : !was.equals(entry))
                        .isPresent())
                .map(entry -> entry.table().id())
                .collect(Collectors.toSet());
        return new Observation.Described(origin(timeline), altered, cluster.decodable());
    }

    private Origin origin(Timeline timeline) {
        return new Origin(timeline.toId(), link.source.resyncs(), cluster.decodable(), tables.encode(), new byte[0]);
    }

    private void decode() {
        if (cluster.isDecodingStalled || adopting != null) {
            return;
        }
        long upto = decodedUpto();
        if (upto == cluster.decodable() && random.nextInt(4) == 0 && draft()) {
            return;
        }
        List<ModelCluster.Commit> small = new ArrayList<>();
        for (ModelCluster.Commit commit : cluster.between(position, upto)) {
            if (!commit.work.truncates() && random.nextInt(20) > 0) {
                small.add(commit);
                continue;
            }
            addWhole(small, small.isEmpty() ? position : small.getLast().position);
            withdrawDoomed();
            if (commit.work.truncates()) {
                decoded.add(new Change.Piece(new byte[0], commit.position - 1));
                decoded.add(new Change.Truncation(
                        tables.named(commit.work.altered().name()).table().id(), commit.position - 1));
            }
            seal(commit, commit.work.writes());
        }
        addWhole(small, upto);
    }

    private long decodedUpto() {
        if (cluster.decodingLag.isZero()) {
            return cluster.decodable();
        }
        decodableAt.put(link.env.nanoTime(), cluster.decodable());
        Map.Entry<Long, Long> earlier = decodableAt.floorEntry(link.env.nanoTime() - cluster.decodingLag.toNanos());
        return earlier == null ? position : Math.max(position, earlier.getValue());
    }

    /** Drafts the latest transaction ahead of the others, and returns true if it is to be adopted. If not, its rows are soon written again. */
    private boolean draft() {
        List<ModelCluster.Commit> earlier = new ArrayList<>(cluster.between(position, cluster.decodable()));
        ModelCluster.Commit last = earlier.isEmpty() ? null : earlier.removeLast();
        if (last == null
                || last.work.altered() != null
                || last.work.writes().stream()
                        .anyMatch(write -> !last.tables.get(write.table()).keyed())) {
            return false;
        }
        withdrawDoomed();
        last.work
                .writes()
                .forEach(write -> decoded.add(
                        new Change.Draft(addEdit(last, write, new RowBuilder()).toBytes())));
        doomed = random.nextInt(4) == 0
                || earlier.stream().anyMatch(commit -> commit.work.truncates() || last.work.conflictsWith(commit.work));
        if (!doomed) {
            addWhole(earlier, earlier.isEmpty() ? position : earlier.getLast().position);
            decoded.add(new Change.Adoption());
            adopting = last;
        }
        return !doomed;
    }

    private void withdrawDoomed() {
        if (doomed) {
            decoded.add(new Change.Withdrawal());
            doomed = false;
        }
    }

    private void seal(ModelCluster.Commit commit, List<ModelTable.Write> unsent) {
        unsent.forEach(write -> decoded.add(
                new Change.Piece(addEdit(commit, write, new RowBuilder()).toBytes(), commit.position - 1)));
        decoded.add(new Mark(commit.position - 1, commit.position, commit.xid, 0).toSeal());
        position = commit.position;
    }

    private void addWhole(List<ModelCluster.Commit> commits, long upto) {
        RowBuilder edits = new RowBuilder();
        int[] ends = new int[commits.size()];
        for (int i = 0; i < ends.length; i++) {
            ModelCluster.Commit commit = commits.get(i);
            commit.work.writes().forEach(write -> addEdit(commit, write, edits));
            ends[i] = edits.length();
        }
        if (upto > position) {
            decoded.add(new Change.Transactions(
                    commits.stream().mapToLong(commit -> commit.position).toArray(),
                    commits.stream().mapToInt(commit -> commit.xid).toArray(),
                    ends,
                    edits.toBytes(),
                    upto,
                    null));
            position = upto;
        }
        commits.clear();
    }

    /** It goes by the latest description, whatever the table was like at the commit. */
    private RowBuilder addEdit(ModelCluster.Commit commit, ModelTable.Write write, RowBuilder edits) {
        ModelTable table = commit.tables.get(write.table());
        ModelDescription.Entry entry = tables.named(write.table());
        if (entry.parts().stream().noneMatch(part -> part.tag() == table.tagOf(write.leaf()))) {
            return edits;
        }
        long id = entry.table().id();
        Slice oldKey = write.before() == null
                ? null
                : keyOf(table, write.leaf(), write.before().row());
        ModelTable.Row row = write.after() == null ? null : write.after().row();
        if (row == null) {
            Edits.delete(edits, id, oldKey);
        } else if (oldKey == null) {
            Edits.insert(edits, id, keyOf(table, write.leaf(), row), rowOf(row, false));
        } else {
            Edits.update(
                    edits,
                    id,
                    oldKey,
                    keyOf(table, write.leaf(), row),
                    rowOf(
                            row,
                            table.keyed() && row.doc() == write.before().row().doc()));
        }
        return edits;
    }

    private static Slice keyOf(ModelTable table, long leaf, ModelTable.Row row) {
        RowBuilder key = Keys.start(new RowBuilder(), table.tagOf(leaf)).addWord(row.key());
        return Slice.of(table.keyed() ? key : key.addWord(row.value()).addWord(row.doc()));
    }

    private static Slice rowOf(ModelTable.Row row, boolean leavesDocOut) {
        RowBuilder values = new RowBuilder().addWord(row.key()).addWord(row.value());
        if (leavesDocOut) {
            Edits.addUnchanged(values);
        } else {
            values.addWord(row.doc());
        }
        return Slice.of(values);
    }

    private void answer(Supplier<Observation> onServer) {
        answerAfter(5, onServer);
    }

    /** The request takes a while to reach the server, and so does the answer to come back. */
    private void answerAfter(int mostMillis, Supplier<Observation> onServer) {
        travel(mostMillis, () -> {
            Observation answer = cluster.isDecodedOnPrimary && run.crashed
                    ? new Observation.Ended(Stall.waiting("the server crashed"))
                    : onServer.get();
            travel(mostMillis, () -> observer.accept(answer));
        });
    }

    private void travel(int mostMillis, Runnable arrival) {
        link.env.schedule(Duration.ofNanos(random.nextLong(100_000, mostMillis * 1_000_000L)), () -> {
            if (!closed) {
                arrival.run();
            }
        });
    }
}
