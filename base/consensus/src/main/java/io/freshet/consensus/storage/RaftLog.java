package io.freshet.consensus.storage;

import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.SegmentLog;
import io.freshet.runtime.disk.SegmentLog.Page;
import io.freshet.runtime.health.HealthMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A member's term, vote and log. Entries stay in memory until they are committed, and are then handed on. */
public final class RaftLog {
    private static final int BALLOT_SEGMENT_BYTES = 4 << 10;
    private static final Codec<Ballot> BALLOTS = Codec.of(Ballot.class);
    private static final Codec<Stored> ENTRIES = Codec.of(Stored.class);

    private record Ballot(String group, int term, @Nullable String vote, long floor) {}

    /**
     * An entry on disk.
     *
     * @param committed the commit index when it was written, which lets a restart apply the log without holding it all
     */
    public record Stored(LogEntry entry, long committed) {}

    private final LongSupplier clock;

    /** For the last two terms, when this process last stored an entry. */
    private final TreeMap<Long, Long> storedNanos = new TreeMap<>();

    private final HealthMeter health;
    private final Tracked ballots;
    private final Tracked entries;
    private final UnaryOperator<byte[]> reread;
    private final Consumer<LogEntry> onCommit;
    private final List<LogEntry> uncommitted = new ArrayList<>();

    /** A store shard that has lost its data everywhere starts empty rather than wait for it. */
    private final boolean isRecomputable;

    private Ballot ballot;
    private LogPosition committed = LogPosition.START;

    /** A log that knows whether it has changed since it was last synced. */
    private final class Tracked {
        final SegmentLog log;
        long changes;
        long durableChanges;

        Tracked(SegmentLog log) {
            this.log = log;
        }

        SegmentLog change() {
            changes++;
            return log;
        }

        void whenDurable(Runnable done) {
            long wanted = changes;
            if (durableChanges == wanted) {
                done.run();
                return;
            }
            Runnable timed = health.timeSync();
            log.sync(() -> {
                timed.run();
                durableChanges = wanted;
                done.run();
            });
        }
    }

    /** Opens the files. The ledger is of no use until {@link #loadBallot} and {@link #rewind} have been called. */
    public RaftLog(
            Env env, int segmentBytes, UnaryOperator<byte[]> reread, Consumer<LogEntry> onCommit, HealthMeter health) {
        requireOwnFolder(env);
        this.clock = env::nanoTime;
        this.health = health;
        this.ballots = new Tracked(SegmentLog.open(env, MemberFiles.BALLOTS, BALLOT_SEGMENT_BYTES));
        this.entries = new Tracked(SegmentLog.open(env, MemberFiles.ENTRIES, segmentBytes));
        this.reread = reread;
        this.onCommit = onCommit;
        this.isRecomputable = env.self().role() == Role.STORE;
        this.ballot = new Ballot(env.self().group(), 0, null, 0);
    }

    /** It comes first, since opening a log cuts off whatever follows its last whole record. */
    private static void requireOwnFolder(Env env) {
        String own = env.self().group();
        String found = SegmentLog.peek(env.disk(), MemberFiles.BALLOTS)
                .map(entry -> BALLOTS.decode(entry.payload()).group())
                .orElse(own);
        if (!found.equals(own)) {
            throw new DiskException("this folder belongs to " + found + ", not to " + own, null);
        }
    }

    /** Reads the term and vote. If they are lost, the rejoin rule makes up for it, as for any old disk. */
    public void loadBallot(Runnable done) {
        ballots.log.read(ballots.log.lastKey() - 1, 1, page -> {
            if (page instanceof Page.Entries found) {
                ballot = BALLOTS.decode(found.entries().getFirst().payload());
            }
            done.run();
        });
    }

    /** Whether the disk holds no entry, and has discarded none. */
    public boolean isEmpty() {
        return entries.log.lastKey() == 0;
    }

    /** Durably forgets the log and the ballot. Nothing may have been read but the ballot. */
    public void erase(Runnable done) {
        entries.change().reset(0);
        store(new Ballot(ballot.group(), 0, null, 0));
        whenDurable(done);
    }

    /** The highest term that this member knows of. */
    public int term() {
        return Math.max(ballot.term(), last().term());
    }

    /** Whom this member has voted for in that term, if anyone. */
    public @Nullable String vote() {
        return ballot.term() == term() ? ballot.vote() : null;
    }

    /** Records the term and the vote in it. */
    public void setBallot(int term, @Nullable String vote) {
        store(new Ballot(ballot.group(), term, vote, ballot.floor()));
    }

    /** An index that this member knows was committed, though it had to give up its own copy of the entries. */
    public long floor() {
        return isRecomputable ? 0 : ballot.floor();
    }

    /** The last entry that is known to be committed. */
    public LogPosition committed() {
        return committed;
    }

    /** The last entry. */
    public LogPosition last() {
        return uncommitted.isEmpty() ? committed : uncommitted.getLast().position();
    }

    /** The entries after the committed one. */
    public List<LogEntry> uncommitted() {
        return List.copyOf(uncommitted);
    }

    /** Adds an entry after the committed ones, in place of any that conflicts with it and all that follow that. */
    public void put(LogEntry entry) {
        if (entry.index() <= last().index()) {
            if (uncommitted.get(offsetOf(entry.index())).term() == entry.term()) {
                return;
            }
            truncateFrom(entry.index());
        }
        storedNanos.put((long) entry.term(), clock.getAsLong());
        if (storedNanos.size() > 2) {
            storedNanos.pollFirstEntry();
        }
        remember(entry);
        entries.change().append(entry.index(), ENTRIES.encode(new Stored(entry, committed.index())));
    }

    /** When this process last stored an entry of an earlier term, if it has. */
    public Optional<Long> storedBeforeNanos(long term) {
        return Optional.ofNullable(storedNanos.lowerEntry(term)).map(Map.Entry::getValue);
    }

    /** Removes the entry at this index, which is not committed, and all later ones. */
    public void truncateFrom(long index) {
        uncommitted.subList(offsetOf(index), uncommitted.size()).clear();
        entries.change().truncateAfter(index - 1);
    }

    /** Hands on the entries up to this index. */
    public void commitUpTo(long index) {
        while (committed.index() < index) {
            LogEntry entry = uncommitted.removeFirst();
            committed = entry.position();
            onCommit.accept(entry);
        }
    }

    /** Runs the action once every change so far is on disk, which may be at once. */
    public void whenDurable(Runnable action) {
        ballots.whenDurable(() -> entries.whenDurable(action));
    }

    /** The size of the entries that wait for the disk. */
    public long backlogBytes() {
        return entries.log.backlogBytes();
    }

    /** The index after which the disk holds every entry. */
    public long keptAfter() {
        return entries.log.baseKey();
    }

    /** Frees the disk of entries that a checkpoint covers. */
    public void discardUpTo(long index) {
        entries.log.discardUpTo(index);
    }

    /** Reads entries from disk. The result is null if the one after this index is damaged or no longer kept. */
    public void read(long afterIndex, int maxBytes, Consumer<@Nullable List<Stored>> done) {
        entries.log.read(
                afterIndex,
                maxBytes,
                page -> done.accept(
                        page instanceof Page.Entries found
                                ? found.entries().stream()
                                        .map(record -> decode(record.payload()))
                                        .toList()
                                : null));
    }

    /**
     * Goes back, or forward, to a checkpoint. A log that does not lead through that position is dropped. The entries
     * after it are then to be read and given to {@link #reload}.
     */
    public void rewind(LogPosition checkpoint, Runnable done) {
        uncommitted.clear();
        committed = checkpoint;
        if (keptAfter() == checkpoint.index()) {
            done.run();
            return;
        }
        if (keptAfter() > Math.max(checkpoint.index(), floor())) {
            store(new Ballot(ballot.group(), ballot.term(), ballot.vote(), keptAfter()));
        }
        ballots.whenDurable(() -> read(checkpoint.index() - 1, 1, found -> {
            if (found == null
                    || found.isEmpty()
                    || !found.getFirst().entry().position().equals(checkpoint)) {
                entries.change().reset(checkpoint.index());
            }
            done.run();
        }));
    }

    /** Takes back the next entry that was read from disk. */
    public void reload(Stored stored) {
        remember(stored.entry());
        commitUpTo(stored.committed());
    }

    /** Drops whatever is on disk after the last entry that was reloaded. */
    public void dropUnreadable() {
        entries.change().truncateAfter(last().index());
    }

    private Stored decode(byte[] bytes) {
        Stored stored = ENTRIES.decode(bytes);
        LogEntry entry = stored.entry();
        List<byte[]> commands = entry.commands().stream().map(reread).toList();
        return new Stored(new LogEntry(entry.term(), entry.index(), commands, entry.reign()), stored.committed());
    }

    private void remember(LogEntry entry) {
        LogPosition last = last();
        if (entry.index() != last.index() + 1 || entry.term() < last.term()) {
            throw new IllegalStateException("entry " + entry.position() + " does not follow " + last);
        }
        uncommitted.add(entry);
    }

    private int offsetOf(long index) {
        Check.that(index > committed.index(), "entry %d is committed and cannot change", index);
        return Math.toIntExact(index - committed.index() - 1);
    }

    private void store(Ballot newBallot) {
        ballot = newBallot;
        long previous = ballots.log.lastKey();
        ballots.change().append(previous + 1, BALLOTS.encode(ballot));
        ballots.whenDurable(() -> ballots.log.discardUpTo(previous));
    }
}
