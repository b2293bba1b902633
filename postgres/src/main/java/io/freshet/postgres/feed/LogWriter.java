package io.freshet.postgres.feed;

import io.freshet.connect.api.Standing;
import io.freshet.connect.capture.log.Command;
import io.freshet.connect.capture.log.Intake;
import io.freshet.core.storage.RowMapView;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** An {@link Intake} for threads that may block. Once the feeder has stopped, calls block until they are interrupted. */
final class LogWriter {
    private static final int BYTES_IN_FLIGHT = 4 << 20;
    private static final int FILLS_IN_FLIGHT = 4;
    private static final long ROWS_IN_A_SWEEP = 2048;

    private final Env env;
    private final Intake intake;
    private final Semaphore room = new Semaphore(BYTES_IN_FLIGHT);
    private final Semaphore fills = new Semaphore(FILLS_IN_FLIGHT);
    private volatile Standing standing;
    private boolean stopped;

    /** To be made on the loop. */
    LogWriter(Env env, Intake intake) {
        this.env = env;
        this.intake = intake;
        this.standing = intake.standing();
    }

    /** Where the committed log stood when a command of this writer's was last applied. */
    Standing standing() {
        return standing;
    }

    /** Returns once the command is on its way. */
    void append(Command command) throws InterruptedException {
        append(command, () -> {});
    }

    private void append(Command command, Runnable whenApplied) throws InterruptedException {
        byte[] encoded = Command.CODEC.encode(command);
        int size = Math.min(encoded.length, BYTES_IN_FLIGHT);
        try {
            room.acquire(size);
        } catch (InterruptedException e) {
            whenApplied.run();
            throw e;
        }
        post(log -> {
            log.append(encoded);
            log.whenApplied(() -> {
                standing = log.standing();
                room.release(size);
                whenApplied.run();
            });
        });
    }

    /** Defines those of the tables that the log does not have so. */
    void define(List<TableDef> tables) throws InterruptedException {
        Set<TableDef> logged = Set.copyOf(read(Intake::definitions));
        for (TableDef table : tables) {
            if (!logged.contains(table)) {
                append(new Command.Define(table));
            }
        }
    }

    /** Edits a table that is being copied. Only a little of that is on its way at once, since commits wait behind it. */
    void fill(long tableId, byte[] edits) throws InterruptedException {
        if (edits.length > 0) {
            fills.acquire();
            append(new Command.Fill(tableId, edits), fills::release);
        }
    }

    /** Deletes a table's rows, or those that the snapshot has not loaded, a few thousand to a command. */
    void sweep(long tableId, boolean sparesLoaded) throws InterruptedException {
        long rows = read(log -> log.rowsOf(tableId));
        long each = Math.clamp(Standing.MOST_CHANGE_BYTES / (standing.widestRow(tableId) + 1), 1, ROWS_IN_A_SWEEP);
        long sweeps = Math.ceilDiv(rows, each);
        for (long i = 0; i < sweeps; i++) {
            append(new Command.Sweep(
                    tableId, RowMapView.END * i / sweeps, RowMapView.END * (i + 1) / sweeps, sparesLoaded));
            // A sweep is small to send and big to apply, so its size is no brake.
            if (i % Byte.SIZE == Byte.SIZE - 1) {
                flush();
            }
        }
    }

    /** Waits until all that was appended has been applied. */
    Standing flush() throws InterruptedException {
        return read(log -> standing = log.standing());
    }

    /** Reads the state, once all that was appended has been applied. */
    <T> T read(Function<Intake, T> reader) throws InterruptedException {
        BlockingQueue<T> result = new LinkedBlockingQueue<>();
        post(log -> log.whenApplied(() -> result.add(reader.apply(log))));
        return result.take();
    }

    /** Asks the quorum whether this feeder's leadership still holds. No answer within a second counts as no. */
    boolean confirmLead() throws InterruptedException {
        CountDownLatch confirmed = new CountDownLatch(1);
        post(log -> log.whenConfirmed(confirmed::countDown));
        return confirmed.await(1, TimeUnit.SECONDS);
    }

    /** Runs the task on the loop. */
    void post(Consumer<Intake> task) {
        env.execute(() -> {
            if (!stopped) {
                task.accept(intake);
            }
        });
    }

    /** To be called on the loop. */
    void stop() {
        stopped = true;
    }
}
