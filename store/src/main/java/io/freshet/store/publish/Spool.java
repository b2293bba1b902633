package io.freshet.store.publish;

import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.Scratch;
import io.freshet.store.protocol.ViewDelta;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Holds the batches of one step on disk. Writing blocks the loop, which is what slows down the ranges that deliver them.
 */
final class Spool {
    private static final Codec<ViewDelta> DELTAS = Codec.of(ViewDelta.class);

    private final DiskMap map;
    private final List<KeptDelta> written = new ArrayList<>();
    private DiskMap.Snapshot entries;

    Spool(Scratch scratch) {
        this.map = scratch.newMap();
        this.entries = map.snapshot();
    }

    void write(List<ViewDelta> deltas) {
        map.write(writer -> deltas.forEach(delta -> {
            byte[] key =
                    ByteBuffer.allocate(Integer.BYTES).putInt(written.size()).array();
            writer.write(key, DELTAS.encode(delta));
            written.add(new KeptDelta(delta.view(), delta.byteSize(), () -> read(key)));
        }));
        entries = map.snapshot();
    }

    /** All that has been written, sorted by view. */
    List<KeptDelta> deltas() {
        return written.stream()
                .sorted(Comparator.comparingLong(KeptDelta::view))
                .toList();
    }

    private RowBatch read(byte[] key) {
        return DELTAS.decode(Check.notNull(entries.get(key), "a spooled batch")).rows();
    }
}
