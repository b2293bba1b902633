package io.freshet.runtime.real;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts each long task on a core that has no other. Once a machine is about four fifths busy, Linux leaves several such threads on
 * one core beside idle ones. A thread is only moved, and the kernel may move it again. {@code journal/first-big-step.md} has the trials.
 */
public final class CoreClaims {
    /** Names a file through which a machine's workers keep off each other's cores: each locks a byte for each core that it uses. */
    public static final String PROPERTY = "freshet.cores";

    private static final Logger LOG = LoggerFactory.getLogger(CoreClaims.class);

    /** Those of the calling thread. */
    interface Cores {
        /** Negative if it isn't known. */
        int current();

        BitSet allowed();

        void moveTo(int core);
    }

    private record Claim(int core, Closeable lock) {}

    private final Cores cores;
    private final BitSet claimed = new BitSet();
    private @Nullable FileChannel shared;

    CoreClaims(Cores cores, @Nullable String file) {
        this.cores = cores;
        try {
            shared = file == null
                    ? null
                    : FileChannel.open(Path.of(file), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            goOnAlone(e);
        }
    }

    /** Runs the task in the calling thread. */
    static void runApart(Runnable task) {
        if (Libc.IS_PRESENT) {
            OfProcess.CLAIMS.run(task);
        } else {
            task.run();
        }
    }

    void run(Runnable task) {
        int current = cores.current();
        Claim claim = claim(current);
        try {
            if (claim != null && claim.core != current) {
                cores.moveTo(claim.core);
            }
            task.run();
        } finally {
            if (claim != null) {
                release(claim);
            }
        }
    }

    /** Neighbours in number are often halves of one physical core, so it tries every other one first. */
    private @Nullable Claim claim(int current) {
        Claim claim = current < 0 ? null : tryClaim(current);
        int[] allowed = claim == null ? cores.allowed().stream().toArray() : new int[0];
        for (int first = allowed.length - 1; first >= allowed.length - 2; first--) {
            for (int i = first; claim == null && i >= 0; i -= 2) {
                claim = tryClaim(allowed[i]);
            }
        }
        return claim;
    }

    private synchronized @Nullable Claim tryClaim(int core) {
        try {
            Closeable lock = claimed.get(core) ? null : shared == null ? () -> {} : lockOf(shared, core);
            if (lock != null) {
                claimed.set(core);
                return new Claim(core, lock);
            }
        } catch (IOException e) {
            goOnAlone(e);
        }
        return null;
    }

    private static @Nullable Closeable lockOf(FileChannel file, int core) throws IOException {
        var lock = file.tryLock(core, 1, false);
        return lock == null ? null : lock::release;
    }

    private synchronized void release(Claim claim) {
        claimed.clear(claim.core);
        try {
            claim.lock.close();
        } catch (IOException e) {
            goOnAlone(e);
        }
    }

    private void goOnAlone(IOException cause) {
        LOG.warn("Carrying on without knowing which cores other workers use: {}", cause.toString());
        shared = null;
    }

    private static final class OfProcess {
        static final CoreClaims CLAIMS = new CoreClaims(new Affinity(), System.getProperty(PROPERTY));
    }
}
