package io.freshet.source.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private record Kept(Env env, ReplicaLog log) {}

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final Kept kept = sim.node("s-r1").start(env -> {
        ReplicaLog log = new ReplicaLog(env, new Storage(env));
        log.reset(new LogPoint(0, 0, 0));
        return new Kept(env, log);
    });

    @Test
    void aBigTransactionsFirstPiecesAreKeptAsLongAsItsCommit() {
        appendAndWait(new LogEntry.Piece(new long[0], new byte[0]));
        appendAndWait(progress(10));
        appendAndWait(new LogEntry.SparseSeal(1, 20));
        assertThat(firstWanted()).isZero();

        appendAndWait(progress(30));
        assertThat(firstWanted()).isEqualTo(3);
    }

    private static LogEntry progress(long position) {
        return new LogEntry.SparseCommits(new long[0], new int[0], new byte[0], position);
    }

    private void appendAndWait(LogEntry entry) {
        LogPoint before = kept.log().received();
        kept.env()
                .execute(() -> kept.log()
                        .append(new CommittedEntry(before.lineage(), before.after(entry, new byte[0]), entry)));
        sim.runFor(Duration.ofMinutes(10));
    }

    private long firstWanted() {
        return new Retention(kept.env(), kept.log())
                .firstWanted(Long.MAX_VALUE, Long.MAX_VALUE)
                .sequence();
    }
}
