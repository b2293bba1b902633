package io.freshet.dataflow.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** The files of one bag, and which of them to merge. Counts add up in any order, so any files may be. */
final class FileSet {
    /** A file is merged with all the smaller ones once they add up to so many times its size. */
    private static final int GROWTH = 3;

    /** With more files than this, the smallest are merged whatever their sizes. */
    private static final int MANY_FILES = 12;

    /** Everything is merged once one entry in so many takes back another. Amid big steps that would happen again and again, so it waits. */
    private static final int ENTRIES_PER_RETRACTION = 6;

    private final HeapStore memory;
    private final Spiller spiller;
    private final OwnedFiles owned;
    private final List<CachedFile> files = new ArrayList<>();
    private final List<CachedFile> merging = new ArrayList<>();

    /** Merged files that a cursor may still be in. */
    private final List<SortedFile> retired = new ArrayList<>();

    FileSet(HeapStore store, Spiller spiller) {
        this.spiller = spiller;
        this.owned = spiller.owned();
        this.memory = store.subtotal();
    }

    static long sum(List<CachedFile> files, ToLongFunction<CachedFile> amount) {
        long sum = 0;
        for (CachedFile file : files) {
            sum += amount.applyAsLong(file);
        }
        return sum;
    }

    List<CachedFile> all() {
        return files;
    }

    long entries() {
        return sum(files, each -> each.file().size().entries());
    }

    /** Adds a file in place of those that it was merged from, if any. */
    void add(SortedFile file, List<CachedFile> sources) {
        if (file.size().entries() == 0) {
            owned.closeSoon(file.file());
        } else {
            Use use = spiller.newUse(Use.PAGE_SPAN_NANOS);
            sources.forEach(source -> use.inherit(source.use(), spiller.now()));
            files.add(new CachedFile(file, memory, use));
        }
        retire(sources);
        files.sort(Comparator.comparingLong(each -> -each.bytes()));
    }

    /**
     * Files that are worth merging, or none.
     *
     * @param wantsOne whether searches would gain by merging them all
     */
    List<CachedFile> toMerge(long mostBytes, boolean wantsOne) {
        if (files.size() < 2) {
            return List.of();
        }
        List<CachedFile> idle = new ArrayList<>(files);
        idle.removeAll(merging);
        boolean everything = merging.isEmpty() && (wantsOne || (!spiller.expectsMoreBulk() && hasManyRetractions()));
        long left = sum(idle, CachedFile::bytes);
        for (int first = 0; first + 1 < idle.size(); left -= idle.get(first++).bytes()) {
            long biggest = idle.get(first).bytes();
            if (left <= mostBytes
                    && ((everything && first == 0) || left - biggest >= GROWTH * biggest || first >= MANY_FILES)) {
                return List.copyOf(idle.subList(first, idle.size()));
            }
        }
        return List.of();
    }

    private boolean hasManyRetractions() {
        return sum(files, each -> each.file().size().retractions()) * ENTRIES_PER_RETRACTION > entries();
    }

    void startMerging(List<CachedFile> sources) {
        merging.addAll(sources);
    }

    /** Frees the merged files. No cursor may be in use. */
    void closeRetired() {
        if (!retired.isEmpty()) {
            retired.forEach(each -> owned.closeSoon(each.file()));
            retired.clear();
        }
    }

    /** Frees every file. None may be in a merge. */
    void clear() {
        retire(List.copyOf(files));
        closeRetired();
    }

    void transfer(Tape tape, BagKind kind) {
        int count = tape.number(files.size());
        for (int i = 0; i < count; i++) {
            if (tape.isLoading()) {
                files.add(new CachedFile(
                        SortedFile.load(tape, kind, owned), memory, spiller.newUse(Use.PAGE_SPAN_NANOS)));
            } else {
                files.get(i).file().save(tape);
            }
        }
    }

    private void retire(List<CachedFile> sources) {
        files.removeAll(sources);
        merging.removeAll(sources);
        for (CachedFile source : sources) {
            source.forget();
            retired.add(source.file());
        }
    }
}
