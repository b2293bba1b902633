package io.freshet.sinks.run;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Protocol;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last commit that this gateway has sent for each sink, and whether the target has answered it. Any thread may call it. */
final class LastCommits {
    static final Protocol<Question, Account> PROTOCOL = Protocol.of("sinks/commits", 1, Question.class, Account.class);

    record Question(long sink) {}

    /** @param ageNanos since the target last showed that nobody has claimed it later */
    record Commit(Holder holder, boolean isAnswered, long ageNanos) {}

    /** @param memoryNanos how long the gateway has run */
    record Account(long memoryNanos, @Nullable Commit last) {}

    /** Whether a commit of a sink that has ended may yet take effect. */
    enum Verdict {
        ALL_ANSWERED,
        UNANSWERED,
        /** A gateway that may have sent one is silent, or has started again since. */
        FORGOTTEN;

        /**
         * The last holder decides, since its claim has fenced the others.
         *
         * @param accounts one for each gateway, and empty for a silent one
         * @param runNanos how long ago the sink was started
         */
        static Verdict of(List<Optional<Account>> accounts, long runNanos) {
            Optional<Commit> last = accounts.stream()
                    .flatMap(Optional::stream)
                    .flatMap(account -> Stream.ofNullable(account.last()))
                    .max(Comparator.comparing(Commit::holder, Holder.RANK));
            if (last.isPresent() && !last.get().isAnswered()) {
                return UNANSWERED;
            }
            long age = last.map(Commit::ageNanos).orElse(runNanos);
            return accounts.stream()
                            .allMatch(account ->
                                    account.isPresent() && account.get().memoryNanos() > age)
                    ? ALL_ANSWERED
                    : FORGOTTEN;
        }
    }

    private final Env env;
    private final long startedAt;
    private final Map<Long, Sender> lastSenders = new HashMap<>();
    private long senders;

    LastCommits(Env env) {
        this.env = env;
        this.startedAt = env.nanoTime();
    }

    synchronized Sender newSender(Holder holder, Permit permit) {
        return new Sender(++senders, holder, permit);
    }

    synchronized Account accountOf(long sink) {
        long now = env.nanoTime();
        Sender last = lastSenders.get(sink);
        return new Account(
                now - startedAt, last == null ? null : new Commit(last.holder, last.isAnswered, now - last.heldAt));
    }

    /** The permit of one connection. */
    final class Sender implements Permit {
        private final long number;
        private final Holder holder;
        private final Permit permit;
        private volatile boolean isAnswered;
        private volatile long heldAt;

        private Sender(long number, Holder holder, Permit permit) {
            this.number = number;
            this.holder = holder;
            this.permit = permit;
        }

        @Override
        public boolean isValid() {
            return permit.isValid();
        }

        @Override
        public void beginCommit() throws TargetException {
            // No account may fall between the check and the note.
            synchronized (LastCommits.this) {
                require();
                isAnswered = false;
                heldAt = env.nanoTime();
                lastSenders.merge(holder.sink(), this, (other, own) -> other.number > own.number ? other : own);
            }
        }

        @Override
        public void onCommitted() {
            isAnswered = true;
        }

        void onVerified(long askedAt) {
            heldAt = askedAt;
        }
    }
}
