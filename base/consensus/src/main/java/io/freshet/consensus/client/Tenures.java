package io.freshet.consensus.client;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The leaders that a writer has had, and whether a request that they had may have been the end of them. */
final class Tenures {
    /** A request that ends whoever runs it must not be taken to every voter in turn. */
    private static final int MAX_LOST = 2;

    /** A busy machine unseats leaders that live on, and so might a request, which must not do so for ever. */
    private static final int MAX_UNSEATED = 6;

    /** One member's time as the writer's leader, over any number of sessions in a row. */
    static final class Tenure {
        private final String member;
        private @Nullable Long run;

        /** Whether the same process has answered since its last session ended. */
        private boolean survived;

        private Tenure(String member) {
            this.member = member;
        }
    }

    private final Map<String, Long> runs = new HashMap<>();
    private final Map<String, Tenure> latest = new HashMap<>();
    private Tenure current = new Tenure("");
    private boolean inSession;

    /** Why a request that these leaders have had is taken to no other, if it is not. */
    static Optional<SqlError> suspicion(String leader, List<Tenure> earlier) {
        boolean wereLost = earlier.stream().filter(each -> !each.survived).count() >= MAX_LOST;
        if (!wereLost && earlier.size() < MAX_UNSEATED) {
            return Optional.empty();
        }
        String fate = wereLost ? " was lost twice" : " was replaced " + earlier.size() + " times";
        return Optional.of(new SqlError(
                SqlState.CANNOT_CONNECT_NOW,
                leader + fate + " while it had this request",
                "Nothing was committed. If this happens again, the request may be the cause."));
    }

    /** That of the session, or between sessions of the last. */
    Tenure current() {
        return current;
    }

    void onGreeting(String member, long run) {
        runs.put(member, run);
        Tenure last = latest.get(member);
        if (last != null && !(inSession && last.equals(current))) {
            last.survived = Long.valueOf(run).equals(last.run);
        }
    }

    void onConnected(String member) {
        if (!member.equals(current.member)) {
            current = new Tenure(member);
            latest.put(member, current);
        }
        current.run = runs.get(member);
        current.survived = false;
        inSession = true;
    }

    void onDisconnected() {
        inSession = false;
    }
}
