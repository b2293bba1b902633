package io.freshet.source.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Filler;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.disk.Lz4;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows of a copy, whose keys all have places in one {@linkplain Filler#stretchOf stretch}. So the work of sorting them out is done
 * once, and each node can give a block to any thread.
 *
 * @param widest the length of its longest row
 * @param compressed each key and each row as a value of bytes
 */
public record RowBlock(int stretch, int rows, int widest, int plainBytes, byte[] compressed) {

    public static int plainBytesOf(List<RowBlock> blocks) {
        return blocks.stream().mapToInt(RowBlock::plainBytes).sum();
    }

    public byte[] plain() {
        return Lz4.decompress(compressed, plainBytes);
    }

    /** Sorts rows into a block for each stretch. Rows with equal keys stay in their order. */
    public static final class Sorter {
        private final RowBuilder[] entries = new RowBuilder[Filler.STRETCHES];
        private final int[] rows = new int[Filler.STRETCHES];
        private final int[] widest = new int[Filler.STRETCHES];

        /** @param bytes about how long the rows will be together */
        public Sorter(int bytes) {
            Arrays.setAll(entries, _ -> new RowBuilder(bytes / Filler.STRETCHES * 5 / 4));
        }

        public void add(Slice key, Slice row) {
            int stretch = Filler.stretchOf(key.place());
            entries[stretch]
                    .addBytes(key.data(), key.offset(), key.length())
                    .addBytes(row.data(), row.offset(), row.length());
            rows[stretch]++;
            widest[stretch] = Math.max(widest[stretch], row.length());
        }

        public List<RowBlock> finish() {
            return IntStream.range(0, Filler.STRETCHES)
                    .filter(i -> rows[i] > 0)
                    .mapToObj(i -> new RowBlock(
                            i, rows[i], widest[i], entries[i].length(), Lz4.compress(Slice.of(entries[i]))))
                    .toList();
        }
    }
}
