package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.Intake;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Stall;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.source.log.RowBlock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One try at feeding the log. It writes the commands, and once it has ended none of its callbacks runs. */
final class Try {
    private static final int BYTES_IN_FLIGHT = 4 << 20;

    /** What outlasts it. */
    interface Owner {
        void onApplied();

        /** Why the node has no room for more rows, or null. */
        @Nullable
        String shortage();

        void show(Progress progress);

        void beforeVerdicts();

        /** A server has been reached. Goes on once the log has no part of a transaction. */
        void onOpened(Runnable next);

        void onEnded(Stall stall);
    }

    final Env env;
    final SourceDef source;

    /** What has been applied. */
    final Intake log;

    final CatalogSync catalog;
    final Owner owner;
    private Runnable onApplied = () -> {};
    private Runnable onClosed = () -> {};
    private @Nullable Runnable awaitingRoom;
    private long appended;
    private long applied;
    private long bytesInFlight;
    private long head;
    private boolean inTransaction;
    private boolean closed;

    Try(Env env, SourceDef source, Intake log, CatalogSync catalog, Owner owner) {
        this.env = env;
        this.source = source;
        this.log = log;
        this.catalog = catalog;
        this.owner = owner;
    }

    /** The log's, once what has been appended is applied. */
    long head() {
        return head != 0 ? head : log.standing().head();
    }

    /** Whether some pieces of a big transaction have been appended, and not yet its end. */
    boolean isInTransaction() {
        return inTransaction;
    }

    long bytesInFlight() {
        return bytesInFlight;
    }

    /** How many commands have been appended. */
    long appended() {
        return appended;
    }

    /** How many of those have been applied. */
    long applied() {
        return applied;
    }

    void append(Command command) {
        if (closed) {
            return;
        }
        follow(command);
        byte[] encoded = Command.CODEC.encode(command);
        int weight = weightOf(command, encoded);
        appended++;
        bytesInFlight += weight;
        log.append(encoded);
        log.whenApplied(() -> {
            owner.onApplied();
            applied++;
            bytesInFlight -= weight;
            guarded(onApplied).run();
            Runnable waiting = awaitingRoom;
            if (waiting != null && hasRoom()) {
                awaitingRoom = null;
                waiting.run();
            }
        });
    }

    boolean hasRoom() {
        return bytesInFlight < BYTES_IN_FLIGHT;
    }

    /** For one task at a time, and only while there is none. */
    void whenRoom(Runnable task) {
        awaitingRoom = guarded(task);
    }

    /** Runs the task once all that has been appended is applied. */
    void whenApplied(Runnable task) {
        log.whenApplied(guarded(task));
    }

    void afterEachCommand(Runnable task) {
        onApplied = task;
    }

    void whenClosed(Runnable task) {
        onClosed = task;
    }

    void after(Duration delay, Runnable task) {
        env.schedule(delay, guarded(task));
    }

    /** Goes on with an answer from any thread. One that fails ends the try. */
    <T> void await(CompletableFuture<T> answer, Consumer<T> next) {
        var _ = answer.whenComplete((value, failure) -> env.execute(guarded(() -> {
            if (failure == null) {
                next.accept(value);
            } else {
                end(CatalogSync.stallFor(failure));
            }
        })));
    }

    Runnable guarded(Runnable task) {
        return () -> {
            if (!closed) {
                task.run();
            }
        };
    }

    /** Ends the try if the log has stopped taking changes. */
    boolean endIfInvalid() {
        String invalid = log.standing().invalid();
        if (invalid != null) {
            end(Stall.movingOn(invalid));
        }
        return invalid != null;
    }

    /** Likewise if the node has no room for more rows. */
    boolean endIfFull() {
        String shortage = owner.shortage();
        if (shortage != null) {
            end(Stall.stopped(shortage));
        }
        return shortage != null;
    }

    void end(Stall stall) {
        if (!closed) {
            close();
            owner.onEnded(stall);
        }
    }

    void close() {
        closed = true;
        onClosed.run();
    }

    /** Some are small to send and big to apply. */
    private static int weightOf(Command command, byte[] encoded) {
        return switch (command) {
            case Command.Sweep _, Command.Purge _, Command.Merge _ -> Stretches.WEIGHT;
            case Command.Chunk chunk -> RowBlock.plainBytesOf(chunk.blocks());
            default -> encoded.length;
        };
    }

    private void follow(Command command) {
        switch (command) {
            case Command.Commits commits -> head = commits.upto();
            case Command.Restart restart -> head = restart.position();
            case Command.Piece _, Command.Sweep _, Command.Merge _ -> inTransaction = true;
            case Command.Settle _, Command.Discard _ -> inTransaction = false;
            case Command.Seal seal -> {
                head = seal.position();
                inTransaction = false;
            }
            default -> {}
        }
        Check.that(head % 2 == 0, "the upstream has the odd position %d", head);
    }
}
