package io.freshet.e2e.differential;

import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.state.Overflow;
import io.freshet.sim.SimScratchFile;
import java.util.Random;

/** A worker whose room comes and goes, so that even a few rows are met in memory, on their way to disk and there. */
final class Cramped implements ScratchFiles {
    private Cramped() {}

    static Limits limits(long seed) {
        Random random = new Random(seed);
        Overflow overflow = new Overflow(
                new Cramped(),
                work -> {
                    if (random.nextBoolean()) {
                        work.run();
                    }
                },
                () -> 0,
                () -> random.nextInt(3) == 0 ? 0 : Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE);
        return new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, overflow);
    }

    @Override
    public ScratchFile newFile() {
        return new SimScratchFile();
    }

    @Override
    public long freeBytes() {
        return Long.MAX_VALUE;
    }
}
