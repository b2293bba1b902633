package io.freshet.gateway.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.gateway.activity.AdvisoryLocks.Claim;
import io.freshet.gateway.activity.SessionDirectory.Census;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A session with a higher number began its statement later. */
class DeadlocksTest {
    private static final List<Claim> EACH_HOLDS_ITS_OWN = List.of(claim(1, 1), claim(2, 2), claim(3, 3));

    @Test
    void onlyTheLastOfACircleGivesUpAndNobodyWhoWaitsBehindIt() {
        Census census = census(EACH_HOLDS_ITS_OWN, List.of(claim(1, 2), claim(2, 1), claim(3, 1)));
        assertThat(victims(census, census)).containsExactly(2);
    }

    @Test
    void aChainIsNoCircle() {
        Census census = census(EACH_HOLDS_ITS_OWN, List.of(claim(2, 1), claim(3, 2)));
        assertThat(victims(census, census)).isEmpty();
    }

    @Test
    void aCircleThatOnlyOneCensusHasMayNeverHaveBeenThere() {
        Census circle = census(EACH_HOLDS_ITS_OWN, List.of(claim(1, 2), claim(2, 1)));
        Census chain = census(EACH_HOLDS_ITS_OWN, List.of(claim(2, 1)));
        assertThat(victims(circle, chain)).isEmpty();
        assertThat(victims(chain, circle)).isEmpty();
    }

    @Test
    void aSharerWaitsForOtherSharersButNotForItself() {
        AdvisoryLocks.Key key = claim(1, 1).key();
        List<Claim> shared = List.of(new Claim(1, key, true, false), new Claim(2, key, true, false));
        Census one = census(shared, List.of(claim(1, 1)));
        Census both = census(shared, List.of(claim(1, 1), claim(2, 1)));
        assertThat(victims(one, one)).isEmpty();
        assertThat(victims(both, both)).containsExactly(2);
    }

    private static IntStream victims(Census first, Census second) {
        return IntStream.rangeClosed(1, 3)
                .filter(pid -> Deadlocks.judge(first, second, pid).isPresent());
    }

    private static Claim claim(int pid, long key) {
        return new Claim(pid, new AdvisoryLocks.Key(key, false), false, false);
    }

    private static Census census(List<Claim> held, List<Claim> awaited) {
        return new Census(awaited.stream().map(DeadlocksTest::waiting).toList(), held, List.of());
    }

    private static Activity.Report waiting(Claim claim) {
        Activity session = new Activity(claim.pid(), 0, new Activity.Ends("", 0, "", 0, false), 0, () -> "");
        session.begin("", claim.pid());
        session.await(claim);
        return session.report("gateway-1");
    }
}
