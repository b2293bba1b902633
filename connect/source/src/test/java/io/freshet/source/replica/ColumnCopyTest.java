package io.freshet.source.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import io.freshet.core.storage.Slice;
import io.freshet.plan.Padding;
import io.freshet.runtime.disk.DiskException;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimScratchFile;
import io.freshet.sim.Simulation;
import io.freshet.storage.Spilled;
import io.freshet.storage.SpillingMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnCopyTest {
    private static final int ROWS = 10_000;
    private static final long SUM = ROWS * (ROWS - 1L) / 2;

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final FaultyScratch scratch = new FaultyScratch();
    private final ColumnCopy copy = new ColumnCopy(spilledRows(), scratch);

    /** A disk with one file. */
    private static final class FaultyScratch implements ScratchFiles, ScratchFile {
        final SimScratchFile file = new SimScratchFile();
        boolean isFull;
        boolean isDamaged;
        int reads;

        @Override
        public ScratchFile newFile() {
            return this;
        }

        @Override
        public long freeBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public void append(byte[] bytes, int length) {
            file.append(bytes, isFull ? length / 2 : length);
            if (isFull) {
                isFull = false;
                throw new DiskException("no space", null);
            }
        }

        @Override
        public void read(long position, byte[] into, int length) {
            reads++;
            file.read(position, into, length);
            into[length - 1] ^= (byte) (isDamaged ? 1 : 0);
        }

        @Override
        public void close() {
            file.close();
        }
    }

    private Spilled spilledRows() {
        SpillingMap map = new SpillingMap();
        for (int id = 0; id < ROWS; id++) {
            map.put(
                    Slice.of(new RowBuilder().addWord(id)),
                    Slice.of(new RowBuilder().addText("row").addWord(id)));
        }
        map.spill(sim.tool("replica"), () -> {}, failure -> {
            throw failure;
        });
        sim.runUntil(() -> map.ownFiles() != null);
        return Objects.requireNonNull(map.ownFiles());
    }

    private long scan() {
        long sum = 0;
        for (long place = 0; place < RowMapView.END; place = copy.stripeEnd(place)) {
            sum += copy.read(place, stripe -> {
                Stripe.Values ids = stripe.column(1, Padding.NONE);
                return IntStream.range(0, stripe.rows())
                        .mapToLong(row -> RowFormat.word(ids.data(), ids.starts()[row]))
                        .sum();
            });
        }
        return sum;
    }

    @Test
    void laterScansReadTheFileUntilItIsDamaged() {
        assertThat(scan()).isEqualTo(SUM);
        assertThat(scratch.reads).isZero();
        assertThat(scan()).isEqualTo(SUM);
        assertThat(scratch.reads).isPositive();

        scratch.isDamaged = true;
        assertThat(scan()).isEqualTo(SUM);
        assertThat(scratch.file.isClosed()).isTrue();
    }

    @Test
    void aFailedWriteEndsTheCopyButNoScan() {
        scratch.isFull = true;
        assertThat(List.of(scan(), scan())).containsOnly(SUM);
        assertThat(scratch.file.isClosed()).isTrue();
    }
}
