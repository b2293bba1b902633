package io.freshet.gateway.activity;

import io.freshet.core.codec.Tag;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one session is doing. Its own loop writes this without locks, so another thread may see the fields of two statements. */
public final class Activity {
    private static final int MOST_CHARACTERS = 1023;
    private static final Pattern MAY_HOLD_A_PASSWORD = Pattern.compile("(?is)\\b(password\\b|postgres(ql)?://).*");

    private final int pid;
    private final long role;
    private final Ends ends;
    private final long startMicros;
    private final Supplier<String> application;

    private String query = "";
    private State state = State.IDLE;
    private long queryMicros;
    private long stateMicros;
    private long transactionMicros;
    private volatile AdvisoryLocks.@Nullable Claim awaited;
    private boolean hasSessionLocks;
    private long lockTries;
    private boolean hasTransactionLocks;

    public enum State {
        @Tag(1)
        ACTIVE("active"),
        @Tag(2)
        IDLE("idle"),
        @Tag(3)
        IN_TRANSACTION("idle in transaction"),
        @Tag(4)
        IN_FAILED_TRANSACTION("idle in transaction (aborted)");

        public final String label;

        State(String label) {
            this.label = label;
        }
    }

    /** The two ends of its connection. An address is empty if it is not known. */
    public record Ends(String clientAddress, int clientPort, String serverAddress, int serverPort, boolean encrypted) {}

    /**
     * A session at one time. Times are microseconds since 1970, or 0 for none.
     *
     * @param role the one that logged in
     * @param awaited the lock that it waits for
     */
    public record Report(
            String gateway,
            int pid,
            long role,
            String application,
            Ends ends,
            long startMicros,
            State state,
            long stateMicros,
            long transactionMicros,
            long queryMicros,
            String query,
            AdvisoryLocks.@Nullable Claim awaited) {}

    /** @param application may be asked on any thread */
    public Activity(int pid, long role, Ends ends, long startMicros, Supplier<String> application) {
        this.pid = pid;
        this.role = role;
        this.ends = ends;
        this.startMicros = startMicros;
        this.stateMicros = startMicros;
        this.application = application;
    }

    public int pid() {
        return pid;
    }

    public Ends ends() {
        return ends;
    }

    public void begin(String text, long nowMicros) {
        query = text.length() > MOST_CHARACTERS
                ? text.substring(0, text.offsetByCodePoints(MOST_CHARACTERS, -1))
                : text;
        queryMicros = nowMicros;
        stateMicros = nowMicros;
        transactionMicros = transactionMicros == 0 ? nowMicros : transactionMicros;
        state = State.ACTIVE;
    }

    public void rest(State idle, long nowMicros) {
        state = idle;
        stateMicros = nowMicros;
        transactionMicros = idle == State.IN_TRANSACTION ? transactionMicros : 0;
    }

    /** The latest statement, up to any password. */
    public String query() {
        return MAY_HOLD_A_PASSWORD.matcher(query).replaceFirst("$1...");
    }

    public void await(AdvisoryLocks.@Nullable Claim claim) {
        awaited = claim;
    }

    /** Gives the number of this try at a lock. */
    long noteLock(boolean ofTransaction) {
        hasTransactionLocks |= ofTransaction;
        hasSessionLocks |= !ofTransaction;
        return ++lockTries;
    }

    long lockTries() {
        return lockTries;
    }

    /** Whether it may have taken locks of this kind since the last call. */
    boolean takeLockNote(boolean ofTransaction) {
        boolean noted = ofTransaction ? hasTransactionLocks : hasSessionLocks;
        hasTransactionLocks &= !ofTransaction;
        hasSessionLocks &= ofTransaction;
        return noted;
    }

    long startMicros() {
        return startMicros;
    }

    Report report(String gateway) {
        return new Report(
                gateway,
                pid,
                role,
                application.get(),
                ends,
                startMicros,
                state,
                stateMicros,
                transactionMicros,
                queryMicros,
                query(),
                awaited);
    }
}
