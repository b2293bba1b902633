package io.freshet.dataflow.state;

import io.freshet.dataflow.batch.Sizes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a range's state within its memory. Half of that is for structures on the heap. Past it the biggest moves: a bag's tree
 * to a file, in the background, and what is hashed to a bag. The rest is for the files' indexes, and for the pages that are read most.
 * While there is room, what stays on the heap is what {@linkplain Use pays} for that.
 */
final class Spiller {
    /** Past the room by this share of it, work waits for rows to move. Structures on the heap always get as much. */
    private static final int MARGIN_SHARE = 8;

    private static final int LEAST_SPILLED_SHARE = 256;
    private static final int CALLS_BETWEEN_REVIEWS = Sizes.of(256, 8);

    /** A fill sets aside no index that is smaller than this share of a big one. */
    private static final int LEAST_SET_ASIDE_SHARE = 32;

    /** Files that only save memory may take this share of the limit, which all of a range's slices must keep together. */
    private static final int SET_ASIDE_DISK_SHARE = 256;

    /** A structure may have this share of its limit however little it is used. */
    private static final int UNPAID_SHARE = 8;

    private static final double TIMES_TO_STAY = 1.5;

    private static final int MOST_TREES_WRITTEN = 2;
    private static final int MOST_MOVING = 2;
    private static final int TIMES_IN_A_BURST = 4;

    /** Other groups take the same transaction, and may need the cores for a few seconds more. */
    private static final int STEPS_AFTER_A_BURST = 100;

    /** A shadow's big steps follow each other within this time. */
    private static final long BULK_PAUSE_NANOS = 2_000_000_000L;

    /** A merge starts beside another only if it is so many times smaller. Small ones then never wait for a big one. */
    private static final int MERGE_RATIO = 4;

    /** A bag with so many files waits for its merges. */
    private static final int MOST_FILES = 32;

    private static final int LEAST_BLOCK_BYTES = Sizes.of(512, 48);
    private static final int MOST_BLOCK_BYTES = 32 << 10;

    /** A structure that can move its rows into a bag. */
    interface Hashed {
        /** So many take a millisecond or two. */
        int ROWS_MOVED_AT_ONCE = 4096;

        /** Every slice of a range adds this to each of its steps while anything moves, so it is less. */
        int ROWS_MOVED_BETWEEN_PASSES = 1024;

        /** Within a pass it moves so many rows for each that it gains, so it empties however long the pass is. */
        int ROWS_MOVED_PER_ROW = 2;

        /** Hashing is faster, so while there is room a fill's structures may be so many times bigger. They move once it has ended. */
        int TIMES_IN_A_FILL = 16;

        /** What would be freed by that. */
        long hashedBytes();

        boolean isMoving();

        /** From now on it moves rows whenever that is safe. */
        void startMoving();

        /** Moves some rows, while no operator is at work, and says whether it did. */
        default boolean moveSome() {
            return false;
        }

        /** No operator is at work. */
        default void fillEnded() {}

        /** How big it may be while there is room. */
        double limitBytes();
    }

    private final StateStore whole;
    private final Overflow overflow;
    private final BackgroundWrites writes;
    private final OwnedFiles owned;
    private final List<SpillingBag> bags = new ArrayList<>();
    private final List<Hashed> hashed = new ArrayList<>();
    private final FilePrefetch prefetch = new FilePrefetch();
    private boolean filling = true;

    /** The first step after a checkpoint counts as a fill too, but by then each structure is where its use has put it. */
    private boolean wasLoaded;

    private int burstSteps;
    private long bulkAt;
    private boolean untidy;
    private boolean hasRehashed;
    private int calls;
    private long now;

    // As of the last review.
    private final List<CachedFile> files = new ArrayList<>();
    private long reviewedBytes;
    private long indexBytes;
    private long recentPeakBytes;

    Spiller(StateStore whole, Overflow overflow) {
        this.whole = whole;
        this.overflow = overflow;
        this.now = overflow.nanoTime().getAsLong();
        this.owned = new OwnedFiles(overflow.background());
        this.writes = new BackgroundWrites(overflow.background());
    }

    OwnedFiles owned() {
        return owned;
    }

    FilePrefetch prefetch() {
        return prefetch;
    }

    /** The time of the last review. */
    long now() {
        return now;
    }

    Use newUse(long spanNanos) {
        return new Use(spanNanos, now);
    }

    /** How big an index with this use may be to come back to the heap. In a bag its changes would take the unpaid share anyway. */
    double limitToReturn(Use use) {
        double unit = (double) overflow.structureBytes();
        return Math.min(unit, unit / UNPAID_SHARE + use.paidBytes(now));
    }

    /** How big it may be to stay there between bursts. With one limit for both, those near it would move to and fro. */
    double limitToStay(Use use) {
        return Math.min((double) overflow.structureBytes(), TIMES_TO_STAY * limitToReturn(use));
    }

    /** How big another structure may be between bursts, within bounds that are multiples of {@link Overflow#structureBytes}. */
    double limitAtRest(Use use, double least, double most) {
        double unit = (double) overflow.structureBytes();
        return Math.clamp(use.paidBytes(now), least * unit, most * unit);
    }

    /** The same in a fill or a burst. */
    double limitOfHashed() {
        return (double) overflow.structureBytes() * Hashed.TIMES_IN_A_FILL;
    }

    boolean isInBurst() {
        return burstSteps > 0;
    }

    void add(SpillingBag bag) {
        bags.add(bag);
    }

    void add(Hashed structure) {
        hashed.add(structure);
    }

    long diskBytes() {
        return bags.stream()
                .mapToLong(bag -> FileSet.sum(bag.files().all(), CachedFile::bytes))
                .sum();
    }

    long cachedBytes() {
        return FileSet.sum(files, CachedFile::cachedBytes);
    }

    /** The step takes several passes. Moving state would lengthen it, so while there is room that is put off, as in a fill. */
    void expectBurst() {
        burstSteps = filling ? 0 : STEPS_AFTER_A_BURST;
        bulkAt = now;
    }

    /** Unlike the burst, this ends even if no step follows. */
    boolean expectsMoreBulk() {
        return isInBurst() && now - bulkAt < BULK_PAUSE_NANOS;
    }

    void noteLoaded() {
        wasLoaded = true;
    }

    boolean wasLoaded() {
        return wasLoaded;
    }

    boolean isFilling() {
        return filling;
    }

    /** Whether a structure of this size would not stay on the heap. */
    boolean isBig(long bytes) {
        return bytes > overflow.structureBytes();
    }

    /** Whether an index's rows of this size are to go to a file, even if they could stay on the heap. */
    boolean isWorthAFile(long bytes) {
        return bytes > overflow.structureBytes() / LEAST_SET_ASIDE_SHARE
                && diskBytes() + bytes <= overflow.diskBytes() / SET_ASIDE_DISK_SHARE
                && !overflow.isDiskFull();
    }

    /** Whether a hashed structure of this size can be sorted into a file at once, which takes a copy of it. */
    boolean maySort(long bytes) {
        return hasRoomFor(bytes) && hasDisk();
    }

    /** Whether the structures on the heap could grow by so much before one had to move. */
    boolean hasRoomFor(long bytes) {
        return structureBytes() + bytes <= roomOfStructures(overflow.roomBytes().getAsLong());
    }

    /** Only one index at a time is hashed again, so that no step is much longer for it. */
    boolean takeTurnToRehash() {
        boolean isFree = !hasRehashed;
        hasRehashed = true;
        return isFree;
    }

    /** Whether another file may be written. It throws if the files are past their limit. */
    boolean hasDisk() {
        overflow.requireWithinLimit(diskBytes());
        return !overflow.isDiskFull();
    }

    void stepEnded() {
        if (filling) {
            hashed.forEach(Hashed::fillEnded);
            if (!wasLoaded) {
                bags.forEach(bag -> bag.use().forget());
                files.forEach(file -> file.use().forget());
            }
        }
        untidy |= filling || burstSteps == 1;
        burstSteps = Math.max(0, burstSteps - 1);
        filling = false;
    }

    /** Whether memory is so short that work must wait for rows to move. */
    boolean isUrgent() {
        long room = overflow.roomBytes().getAsLong();
        return whole.bytes() - cachedBytes() - Math.max(room, indexBytes) > room / MARGIN_SHARE;
    }

    /** It may be called at any time, even while a structure is being read. */
    void relieve() {
        long room = overflow.roomBytes().getAsLong();
        long grain = Math.min(room, overflow.structureBytes()) / (2 * MARGIN_SHARE);
        if (++calls >= CALLS_BETWEEN_REVIEWS
                || whole.bytes() - reviewedBytes >= grain
                || writes.anyDone()
                || room == 0) {
            review(room);
        }
    }

    void relieveBetweenPasses() {
        // Only a review finds the next structure to move, so without one this would seem to be done.
        calls += untidy ? CALLS_BETWEEN_REVIEWS : CALLS_BETWEEN_REVIEWS / 8;
        relieve();
        untidy = false;
        hasRehashed = false;
        for (Hashed structure : hashed) {
            untidy |= structure.isMoving() && structure.moveSome();
        }
        for (SpillingBag bag : bags) {
            bag.releaseOldLayers();
        }
        owned.startClosing();
    }

    boolean isUntidy() {
        return untidy;
    }

    boolean tidy() {
        if (untidy) {
            relieveBetweenPasses();
        }
        return untidy;
    }

    /** Waits for the bag's changes to reach the disk, if they are on their way. */
    void awaitChanges(SpillingBag bag) {
        writes.await(write -> !write.isMerge() && write.bag().equals(bag));
    }

    void awaitWrites(SpillingBag bag) {
        writes.await(write -> write.bag().equals(bag));
    }

    /**
     * Decides how a file is to be written. Blocks are as small as leaves the indexes a quarter of the room.
     *
     * @param prefixes the most different ones that it may have
     * @param alone whether it will be its bag's only file. Most searches then find something, so a filter saves less.
     */
    Supplier<SortedFileWriter> writerFor(BagKind kind, long prefixes, boolean alone) {
        long room = overflow.roomBytes().getAsLong();
        long onDisk = FileSet.sum(files, CachedFile::bytes);
        int blockBytes =
                Math.clamp(onDisk * BlockIndex.BYTES_PER_BLOCK / (room / 4 + 1), LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES);
        boolean filtered =
                kind == BagKind.HASHED && indexBytes + HashFilter.bytesFor(prefixes) < room / (alone ? 4 : 2);
        return () -> new SortedFileWriter(
                owned.adopt(overflow.scratch().newFile()),
                kind,
                blockBytes,
                filtered ? HashFilter.sizedFor(prefixes) : HashFilter.NONE);
    }

    private void review(long room) {
        calls = 0;
        now = overflow.nanoTime().getAsLong();
        writes.takeDone();
        owned.startClosing();
        listFiles();
        if (isUrgent()) {
            writes.await(write -> !write.isMerge());
            listFiles();
        }
        long structures = structureBytes();
        long leaving = bags.stream().mapToLong(SpillingBag::frozenBytes).sum()
                + hashed.stream()
                        .mapToLong(each -> each.isMoving() ? each.hashedBytes() : 0)
                        .sum();
        boolean isShort = structures - leaving > roomOfStructures(room);
        moveBiggest(isShort, room);
        for (SpillingBag bag : bags) {
            if (bag.wantsWriting()) {
                write(bag);
            }
        }
        if (!files.isEmpty()) {
            merge();
            // The structures shrink and grow with each write, and pages that made way only for that would be read again
            // and again.
            recentPeakBytes = Math.max(structures, recentPeakBytes - recentPeakBytes / 1024);
            CachedFile.share(files, room - indexBytes - recentPeakBytes, now);
        }
        reviewedBytes = whole.bytes();
    }

    private long structureBytes() {
        return whole.bytes() - cachedBytes() - indexBytes;
    }

    private long roomOfStructures(long room) {
        return Math.max(room / MARGIN_SHARE, Math.min(room / 2, room - room / 4 - indexBytes));
    }

    private void listFiles() {
        files.clear();
        bags.forEach(bag -> files.addAll(bag.files().all()));
        indexBytes = FileSet.sum(files, each -> each.file().heapBytes());
    }

    private void moveBiggest(boolean isShort, long room) {
        long leastBytes = room / LEAST_SPILLED_SHARE;
        // Moving takes the range's own time, so unless memory is short only a little is added to each step.
        boolean mayMove = isShort || hashed.stream().filter(Spiller::isLeaving).count() < MOST_MOVING;
        Optional<Hashed> toMove = hashed.stream()
                .filter(each -> mayMove && !each.isMoving())
                .filter(each -> each.hashedBytes() > (isShort ? leastBytes : each.limitBytes()))
                .max(Comparator.comparingLong(Hashed::hashedBytes));
        Optional<SpillingBag> toWrite = bags.stream()
                .filter(bag -> bag.changedBytes() > (isShort ? leastBytes : limitOf(bag)))
                .max(Comparator.comparingLong(SpillingBag::changedBytes));
        boolean moves = toMove.isPresent()
                && (!isShort
                        || toMove.get().hashedBytes()
                                > toWrite.map(SpillingBag::changedBytes).orElse(0L));
        if (moves && !overflow.isDiskFull()) {
            toMove.get().startMoving();
        }
        if (!isShort || !moves || isUrgent()) {
            toWrite.ifPresent(this::write);
        }
    }

    private double limitOf(SpillingBag bag) {
        if (filling || isInBurst()) {
            return (double) overflow.structureBytes() * (filling ? 1 : TIMES_IN_A_BURST);
        }
        return limitAtRest(bag.use(), 1.0 / UNPAID_SHARE, 1);
    }

    private static boolean isLeaving(Hashed structure) {
        return structure.isMoving() && structure.hashedBytes() > 0;
    }

    private void write(SpillingBag bag) {
        if (writes.trees() >= MOST_TREES_WRITTEN || overflow.isDiskFull()) {
            return;
        }
        overflow.requireWithinLimit(diskBytes());
        while (bag.files().all().size() >= MOST_FILES) {
            startMerge(bag, Long.MAX_VALUE);
            awaitWrites(bag);
            listFiles();
        }
        writes.start(bag.freeze());
    }

    private void merge() {
        long spareDisk = overflow.spareDiskBytes();
        for (SpillingBag bag : bags) {
            if (bag.files().all().size() > 1) {
                startMerge(bag, Math.min(spareDisk, writes.smallestMergeBytes() / MERGE_RATIO));
            }
        }
    }

    private void startMerge(SpillingBag bag, long mostBytes) {
        BackgroundWrites.Write merge = bag.nextMerge(mostBytes);
        if (merge != null) {
            writes.start(merge);
        }
    }
}
