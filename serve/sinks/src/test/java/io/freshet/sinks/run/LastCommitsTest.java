package io.freshet.sinks.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sinks.run.LastCommits.Account;
import io.freshet.sinks.run.LastCommits.Commit;
import io.freshet.sinks.run.LastCommits.Verdict;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LastCommitsTest {
    private static Optional<Account> holder(long token, boolean isAnswered) {
        return Optional.of(new Account(100, new Commit(new Holder(1, 1, 1, token), isAnswered, 10)));
    }

    private static Optional<Account> bystander(long memoryNanos) {
        return Optional.of(new Account(memoryNanos, null));
    }

    @Test
    void theLastHolderDecides() {
        assertThat(Verdict.of(List.of(holder(1, false), holder(2, true)), 50)).isEqualTo(Verdict.ALL_ANSWERED);
        assertThat(Verdict.of(List.of(holder(3, false), holder(2, true)), 50)).isEqualTo(Verdict.UNANSWERED);
    }

    @Test
    void aGatewayThatIsSilentOrHasStartedSinceMayHaveBeenALaterHolder() {
        assertThat(Verdict.of(List.of(holder(1, true), Optional.empty()), 50)).isEqualTo(Verdict.FORGOTTEN);
        assertThat(Verdict.of(List.of(holder(1, true), bystander(5)), 50)).isEqualTo(Verdict.FORGOTTEN);
        assertThat(Verdict.of(List.of(holder(1, true), bystander(20)), 50)).isEqualTo(Verdict.ALL_ANSWERED);
        assertThat(Verdict.of(List.of(bystander(20)), 50)).isEqualTo(Verdict.FORGOTTEN);
        assertThat(Verdict.of(List.of(bystander(60)), 50)).isEqualTo(Verdict.ALL_ANSWERED);
    }
}
