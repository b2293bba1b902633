package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.PartCopy;
import io.freshet.capture.log.Revision;
import io.freshet.connect.api.Change;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Cut;
import io.freshet.connect.api.Keys;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Part;
import io.freshet.core.Check;
import io.freshet.plan.TableDef;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.source.log.Changes;
import io.freshet.source.log.RowBlock;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the log's {@link PartCopy}s: it asks for their chunks, side by side, and logs each once the stream has passed it. */
final class Copier {
    private static final Logger LOG = LoggerFactory.getLogger(Copier.class);

    /** Commits wait behind the chunks that are on their way, unless no view can take them yet. */
    private static final int BYTES_IN_FLIGHT = 1 << 20;

    /** Enough rows for several threads to add, but once compressed usually less than what the collector takes for a huge array. */
    private static final int COMMAND_BYTES = 3 << 20;
    /** Enough to keep the other voters at work through a pause of one's collector. */
    private static final int MOST_SNAPSHOT_BYTES_IN_FLIGHT = 64 << 20;

    private static final int LEAST_CHUNK_BYTES = 256 << 10;
    private static final int MOST_CHUNK_BYTES = 8 << 20;
    private static final int MOST_HELD_BYTES = 8 << 20;

    /** A chunk may be this many times as big as was meant. */
    private static final int LEEWAY = 4;

    private static final int MOST_FRUITLESS_LOOKUPS = 6;

    private final Try attempt;
    private final Connection connection;
    private final int sessions;
    private final Map<Long, CopyJob> jobs = new LinkedHashMap<>();
    private final Map<Long, Map<Long, CopyJob>> byTable = new LinkedHashMap<>();
    private final Map<Long, ChunkRequest> chunks = new LinkedHashMap<>();
    private final Map<Long, CopyJob> pins = new LinkedHashMap<>();
    private final Map<Long, WriterWait> waits = new HashMap<>();

    /** By table, how far the earlier rows of its parts have been deleted. */
    private final Map<Long, Stretches> purges = new HashMap<>();

    /** The jobs that are not whole. Each goes to the back when it has had a turn, so that no table waits for a bigger one. */
    private final Set<CopyJob> turns = new LinkedHashSet<>();

    private Map<Long, TableDef> definitions = Map.of();
    private Change.Backlog backlog = Change.Backlog.NONE;
    private long requests;
    private boolean started;
    private boolean woken;

    Copier(Try attempt, Connection connection) {
        this.attempt = attempt;
        this.connection = connection;
        this.sessions = Math.toIntExact(attempt.env.config().get(ClusterSetting.POSTGRES_SNAPSHOT_SESSIONS));
        attempt.log.copies().forEach(copy -> add(copy, null));
    }

    List<PartCopy> copies() {
        return jobs.values().stream().map(job -> job.copy).toList();
    }

    /** Whether it passes changes over for a while, which would outdate any row that it has. */
    boolean waitsForWriters(PartCopy copy) {
        return Check.notNull(jobs.get(copy.id()), "the job").writers != null;
    }

    Set<Long> tableIds() {
        return byTable.keySet();
    }

    List<PartCopy> copiesOf(long tableId) {
        return jobsOf(tableId).values().stream().map(job -> job.copy).toList();
    }

    @Nullable
    PartCopy copyOf(long tableId, long tag) {
        CopyJob job = jobsOf(tableId).get(tag);
        return job == null ? null : job.copy;
    }

    Set<Long> tablesCopiedBeside() {
        return jobs.values().stream()
                .filter(job -> job.copy.beside())
                .map(job -> job.copy.tableId())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Those of which every copy has all its rows. */
    Set<Long> wholeTables() {
        Set<Long> whole = new LinkedHashSet<>(byTable.keySet());
        turns.forEach(job -> whole.remove(job.copy.tableId()));
        whole.removeAll(backlog.tables());
        return whole;
    }

    /** The copies that lack rows. */
    List<PartCopy> unfinished() {
        return turns.stream().map(job -> job.copy).toList();
    }

    CopySummary summary() {
        return backlog.tables().isEmpty()
                ? CopySummary.of(jobs.values(), id -> definitionOf(id).qualifiedName(), attempt.env.nanoTime())
                : new CopySummary(Math.max(1, backlog.rows()), backlog.percent(), List.of());
    }

    void await(Change.Backlog latest) {
        backlog = latest;
    }

    void define(List<TableDef> tables) {
        definitions = tables.stream().collect(Collectors.toMap(TableDef::id, table -> table));
    }

    /** Takes a plan that has just been appended. */
    void follow(CopyPlan plan) {
        List<CopyJob> ended = plan.ended().stream()
                .map(id -> Check.notNull(jobs.remove(id), "the job"))
                .toList();
        plan.started()
                .forEach(
                        copy -> add(copy, jobsOf(copy.tableId()).get(copy.part().tag())));
        for (CopyJob job : ended) {
            turns.remove(job);
            unpin(job);
            List.copyOf(job.chunks).forEach(this::distrust);
            Map<Long, CopyJob> others = jobsOf(job.copy.tableId());
            if (others.remove(job.copy.part().tag(), job) && others.isEmpty()) {
                byTable.remove(job.copy.tableId());
            }
        }
    }

    /** The table has been altered beyond the head, so a chunk that has seen further may have been read as another table's. */
    void distrustChunks(long tableId) {
        jobsOf(tableId).values().stream()
                .flatMap(job -> job.chunks.stream())
                .filter(request -> !request.isPassedBy(attempt.head()))
                .toList()
                .forEach(this::distrust);
    }

    /** Whether every change from the head on is for the log. */
    boolean admitsAll() {
        return turns.stream().allMatch(job -> job.admits(attempt.head()));
    }

    boolean admits(Changes edit, long committed) {
        CopyJob job = jobsOf(edit.tableId()).get(Keys.tagOf(edit.key()));
        if (job == null || job.admits(committed)) {
            return true;
        }
        if (job.pin != null && job.pin.heldBytes() < MOST_HELD_BYTES) {
            job.pin.keep(edit);
        } else {
            unpin(job);
        }
        return false;
    }

    /** Ends the transaction whose edits have been offered since the last call. */
    void onCommit(long previous, long position, int id) {
        pins.values().forEach(job -> Check.notNull(job.pin, "the pin").onCommit(previous, position, id));
    }

    /** Returns false if the table's rows are not being copied, so that the log must delete them. */
    boolean takesTruncation(long tableId, long committed) {
        CopyJob job = jobsOf(tableId).get(Keys.WHOLE);
        if (job != null && committed >= job.copy.since() && !job.copy.isPurging()) {
            replan(committed + 1, plan -> plan.restart(job.copy));
        }
        return job != null;
    }

    void onAnswer(Observation.Answer answer) {
        ChunkRequest request = chunks.get(answer.request());
        CopyJob pinning = pins.get(answer.request());
        WriterWait wait = waits.get(answer.request());
        if (answer instanceof Observation.Outlasted(long asked, long position)) {
            Check.notNull(waits.remove(asked), "the wait").endAt(position);
            expedite(position);
        } else if (wait != null && answer instanceof Observation.Refused refused) {
            wait.trouble = refused.reason();
        } else if (answer instanceof Observation.Bounded bounded) {
            Check.notNull(request, "the chunk").bounded = bounded;
        } else if (request != null && request.trusted && answer instanceof Observation.Read read) {
            request.answer = read;
            request.job.onRead(
                    request.chunk.rows(),
                    RowBlock.plainBytesOf(read.blocks()),
                    attempt.env.nanoTime() - request.askedAtNanos,
                    chunkBytes());
            expedite(read.upto());
        } else if (request != null) {
            request.job.dependingOn(request).forEach(this::distrust);
            forget(request);
            if (request.trusted && answer instanceof Observation.Refused refused) {
                onRefused(request.job, request.chunk, refused);
            }
        } else if (pinning != null && answer instanceof Observation.Pinned pinned) {
            Check.notNull(pinning.pin, "the pin").cut = pinned.cut();
            expedite(pinned.cut().upto());
        } else if (pinning != null && answer instanceof Observation.Refused refused) {
            unpin(pinning);
            onRefused(pinning, null, refused);
        }
        wake();
    }

    /** Has it advance soon, once the stream has shown that it continues the log. */
    void wake() {
        if (started && !woken && !turns.isEmpty()) {
            woken = true;
            attempt.env.execute(attempt.guarded(() -> {
                woken = false;
                advance();
            }));
        }
    }

    void advance() {
        started = true;
        if (attempt.isInTransaction() || turns.isEmpty()) {
            return;
        }
        List.copyOf(pins.values()).forEach(this::meetStream);
        List.copyOf(chunks.values()).forEach(this::log);
        for (long before = -1; before != requests; ) {
            before = requests;
            for (CopyJob job : List.copyOf(turns)) {
                if (turns.contains(job) && attempt.head() >= job.copy.since()) {
                    work(job);
                }
            }
        }
    }

    /** Starts and ends copies, with no change to the tables' definitions. */
    void replan(long since, Consumer<CopyPlan> planning) {
        CopyPlan plan = new CopyPlan(attempt.env.random(), this, since);
        planning.accept(plan);
        if (!plan.started().isEmpty()) {
            attempt.append(new Command.Recopy(plan.started(), plan.ended()));
            follow(plan);
        }
    }

    private void onRefused(CopyJob job, @Nullable Chunk chunk, Observation.Refused refused) {
        switch (refused.cause()) {
            case TOO_BIG -> job.onTooBig(Check.notNull(chunk, "the chunk").rows());
            case BUSY -> job.rest(attempt.env.nanoTime());
            case FAILED -> setBack(job, refused.reason(), job.pin != null);
        }
    }

    private void setBack(CopyJob job, String reason, boolean fromNothing) {
        LOG.warn(
                "Copying {} {}: {}",
                definitionOf(job.copy.tableId()).qualifiedName(),
                fromNothing ? "must start again" : "was interrupted",
                reason);
        job.onSetback(attempt.env.nanoTime(), reason);
        if (fromNothing) {
            replan(attempt.head(), plan -> plan.restart(job.copy));
        }
    }

    private void work(CopyJob job) {
        if (job.copy.isPurging()) {
            purge(job.copy);
        } else if (attempt.head() < job.start()) {
            return;
        } else if (job.copy.hasReadAll()) {
            conclude(job);
        } else if (!hasFreeSession() || job.isResting(attempt.env.nanoTime())) {
            return;
        } else if (job.needsPin() && job.pin == null) {
            pin(job);
        } else if (job.pin == null || (job.pin.hasMet() && job.chunks.isEmpty())) {
            Chunk.Rows range = job.nextRange();
            if (range != null) {
                ask(job, range, job.after(attempt.head()));
            }
        }
    }

    private void purge(PartCopy copy) {
        long id = copy.tableId();
        // Only a snapshot's fence has earlier rows: those of the parts that had gone when it began.
        boolean wasInSnapshot = copiesOf(id).stream()
                .anyMatch(each -> each.isPurging() && each.part().equals(PartCopy.FENCE));
        if (wasInSnapshot || copy.part().tag() == Keys.WHOLE) {
            attempt.append(new Command.Forget(id));
            attempt.append(new Command.Define(definitionOf(id)));
        } else {
            Stretches left = purges.computeIfAbsent(id, _ -> new Stretches(attempt.log, id, 0));
            while (left.hasNext() && hasRoom()) {
                attempt.append(left.next((from, to) -> new Command.Purge(id, from, to)));
            }
            if (left.hasNext()) {
                return;
            }
        }
        replan(
                attempt.head(),
                plan -> copiesOf(id).stream()
                        .filter(each -> wasInSnapshot || each.isPurging())
                        .forEach(plan::startPurged));
    }

    /** Rows that were updated before their chunks were read, and then moved to where it had been, lack the values that were left alone. */
    private void conclude(CopyJob job) {
        if (!job.chunks.isEmpty() || attempt.applied() < job.lastCommand) {
            return;
        }
        unpin(job);
        long partial = attempt.log.rowsOf(job.copy.partial());
        if (job.copy.part().counted() && attempt.log.rowsOf(job.copy.gone()) > 0) {
            setBack(job, "rows were deleted that it never had", true);
        } else if (partial == 0) {
            turns.remove(job);
            if (jobsOf(job.copy.tableId()).values().stream().noneMatch(turns::contains)
                    && (turns.isEmpty() || !isSnapshot())) {
                connection.expedite(attempt.head());
            }
        } else if (hasFreeSession() && !job.isResting(attempt.env.nanoTime())) {
            if (job.countLookup(partial) > MOST_FRUITLESS_LOOKUPS) {
                setBack(job, "rows that were updated meanwhile can't be found by their keys", true);
            } else {
                ask(job, new Chunk.Named(attempt.log.keysOf(job.copy.partial(), job.mostKeys())), attempt.head());
            }
        }
    }

    private void pin(CopyJob job) {
        if (pins.size() < sessions) {
            job.pin = new Pin(++requests);
            pins.put(requests, job);
            connection.pin(requests, job.copy.part(), attempt.head());
        }
    }

    private void meetStream(CopyJob job) {
        Pin pin = Check.notNull(job.pin, "the pin");
        Cut cut = pin.cut;
        if (!pin.hasMet() && cut != null && cut.upto() <= attempt.head()) {
            byte[] unseen = pin.meet(cut);
            if (unseen == null) {
                unpin(job);
            } else if (unseen.length > 0) {
                attempt.append(new Command.Fill(job.copy.tableId(), unseen));
            }
        }
    }

    private void unpin(CopyJob job) {
        if (job.pin != null) {
            pins.remove(job.pin.request);
            connection.unpin(job.pin.request);
            job.pin = null;
        }
    }

    private void ask(CopyJob job, Chunk.Rows rows, long after) {
        Chunk chunk = new Chunk(
                ++requests,
                job.copy.tableId(),
                job.copy.part(),
                rows,
                after,
                job.pin == null ? 0 : job.pin.request,
                LEEWAY * chunkBytes());
        ChunkRequest request = new ChunkRequest(job, chunk, attempt.env.nanoTime());
        chunks.put(chunk.request(), request);
        job.chunks.add(request);
        turns.remove(job);
        turns.add(job);
        connection.snapshot(chunk);
    }

    private void log(ChunkRequest request) {
        if (!request.trusted || !request.isPassedBy(attempt.head()) || !request.job.isDue(request)) {
            return;
        }
        CopyJob job = request.job;
        Observation.Read read = Check.notNull(request.answer, "the answer");
        while (request.loggedBlocks < read.blocks().size()) {
            if (!hasRoom()) {
                return;
            }
            attempt.append(new Command.Chunk(
                    job.copy.id(),
                    request.chunk.after(),
                    request.nextBlocks(isSnapshot() ? COMMAND_BYTES : BYTES_IN_FLIGHT / LEEWAY)));
        }
        if (request.chunk.rows() instanceof Chunk.Range(long segment, long from, long to)) {
            Command.Copied copied = new Command.Copied(job.copy.id(), segment, from, to, read.end(), read.rows());
            attempt.append(copied);
            job.copy = job.copy.after(copied);
        } else if (request.chunk.rows() instanceof Chunk.KeyRange range) {
            Observation.Bounded end = Check.notNull(request.bounded, "the chunk's end");
            Command.CopiedUpto copied =
                    new Command.CopiedUpto(job.copy.id(), range.segment(), end.upto(), read.rows(), end.rowsLeft());
            attempt.append(copied);
            job.copy = job.copy.after(copied);
        }
        job.lastCommand = attempt.appended();
        job.onProgress();
        forget(request);
    }

    /** One that is still being read keeps its session until it is answered. */
    private void distrust(ChunkRequest request) {
        List<ChunkRequest> later = request.job.dependingOn(request);
        request.trusted = false;
        later.reversed().forEach(this::distrust);
        if (request.answer != null) {
            forget(request);
        }
    }

    private void forget(ChunkRequest request) {
        chunks.remove(request.chunk.request());
        request.job.chunks.remove(request);
    }

    private void add(PartCopy copy, @Nullable CopyJob predecessor) {
        CopyJob job = new CopyJob(copy, attempt.env.nanoTime(), attempt.appended(), predecessor);
        jobs.put(copy.id(), job);
        byTable.computeIfAbsent(copy.tableId(), _ -> new LinkedHashMap<>())
                .put(copy.part().tag(), job);
        turns.add(job);
        if (copy.isPurging() || (predecessor != null && predecessor.copy.isPurging())) {
            purges.remove(copy.tableId());
        }
        // A table that has lost its last segment has nothing to read, but may yet be sent that one's changes.
        if (copy.done().isEmpty() && (!copy.hasReadAll() || copy.part().tag() == Keys.WHOLE)) {
            job.writers = predecessor != null && hasSameContents(predecessor.copy.part(), copy.part())
                    ? predecessor.writers
                    : outlastWriters(copy);
        }
        expedite(copy.since());
    }

    private static boolean hasSameContents(Part earlier, Part part) {
        return !earlier.segments().isEmpty() && earlier.content() == part.content();
    }

    private @Nullable WriterWait outlastWriters(PartCopy copy) {
        return connection.outlastWriters(++requests, copy.part())
                ? waits.computeIfAbsent(requests, _ -> new WriterWait(attempt.env.nanoTime()))
                : null;
    }

    private void expedite(long position) {
        if (position > attempt.head()) {
            connection.expedite(position);
        }
    }

    /** As many chunks again may be waiting for the log. */
    private boolean hasFreeSession() {
        return chunks.size() < sessions
                || (chunks.size() < 2 * sessions
                        && chunks.values().stream()
                                        .filter(request -> request.answer == null)
                                        .count()
                                < sessions);
    }

    private boolean hasRoom() {
        long forSnapshot =
                Math.clamp(attempt.env.mapMemoryBytes() / 8, LEEWAY * BYTES_IN_FLIGHT, MOST_SNAPSHOT_BYTES_IN_FLIGHT);
        return attempt.bytesInFlight() < (isSnapshot() ? forSnapshot : BYTES_IN_FLIGHT);
    }

    private boolean isSnapshot() {
        return attempt.log.snapshot() != Revision.Snapshot.NONE;
    }

    /** All the chunks in hand take about a quarter as much as the rows in memory may. */
    private int chunkBytes() {
        return Math.clamp(attempt.env.mapMemoryBytes() / (8L * sessions), LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES);
    }

    private Map<Long, CopyJob> jobsOf(long tableId) {
        return byTable.getOrDefault(tableId, Collections.emptyMap());
    }

    private TableDef definitionOf(long tableId) {
        return Check.notNull(definitions.get(tableId), "the table's definition");
    }
}
