package io.freshet.source.replica;

import io.freshet.source.Selection;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.state.Database;
import io.freshet.source.wire.ReadProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A page of replayed entries, cut down as pushed ones are. */
final class EntriesRead implements ActiveRead {
    private static final int PAGE_BYTES = 2 << 20;
    private static final int HEAVY_BYTES = 128 << 10;

    private final EntryReader entries;
    private final Selection selection;
    private final long after;
    private final long replayed;
    private final List<CommittedEntry> page = new ArrayList<>();
    private long bytes;

    EntriesRead(ReadProtocol.ReadEntries read, EntryReader entries, Selection selection, Database database) {
        this.entries = entries;
        this.selection = selection;
        this.after = read.after();
        this.replayed = database.point().sequence();
    }

    @Override
    public Step nextStep() {
        while (after + page.size() < replayed && bytes < PAGE_BYTES) {
            CommittedEntry next = entries.get(after + page.size() + 1);
            if (next == null) {
                return entries.isMissing() ? new NotKept() : new AwaitDisk();
            }
            page.add(next);
            bytes += next.byteSize();
        }
        return new Work(
                () -> Optional.of(new ReadProtocol.EntryChunk(
                        page.stream().map(new EntryFilter(selection)::apply).toList(), replayed)),
                bytes >= HEAVY_BYTES);
    }
}
