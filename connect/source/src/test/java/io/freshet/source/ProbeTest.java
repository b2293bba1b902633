package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The source's part in real moments. */
class ProbeTest {
    private static final Duration HOLD = Duration.ofMillis(60);
    private static final String INSERT = "INSERT INTO s.accounts VALUES (%d, 0, 0)";

    private final SimulatedSource source = new SimulatedSource(3, Ledger.SCHEMA);
    private final Simulation sim = source.sim;
    private long position = -1;

    @BeforeEach
    void commitOne() {
        source.commit(INSERT.formatted(1));
    }

    private SourceProbe.Attempt roundOne() {
        position = -1;
        SourceProbe.Attempt attempt = source.probe.begin(HOLD, answer -> position = answer);
        sim.runUntil(() -> position >= 0);
        return attempt;
    }

    @Test
    void aHoldHidesALaterCommitFromEveryKindOfAnswer() {
        SourceProbe.Attempt attempt = roundOne();
        List<Object> answers = new ArrayList<>();
        source.writer.begin().commit(source.sql.operations(INSERT.formatted(2)), answers::add);
        source.writer.begin().commit(source.sql.operations(INSERT.formatted(2)), answers::add);
        source.writer.begin().commit(source.sql.operations("SELECT * FROM s.accounts"), answers::add);
        source.writer.begin().execute(source.sql.operations("DELETE FROM s.accounts WHERE id = 2"), answers::add);
        sim.runFor(Duration.ofMillis(10));
        source.probe.summarize(Duration.ofSeconds(1), answers::add);
        sim.runFor(HOLD.dividedBy(2));
        assertThat(answers).isEmpty();
        assertThat(position).isEqualTo(1);
        assertThat(sim.<Boolean>await(
                        done -> attempt.confirm(verdict -> done.accept(verdict instanceof SourceProbe.Verdict.Stood))))
                .isTrue();
        sim.runFor(Duration.ofMillis(5));
        long accounts = source.sql.table("accounts").id();
        assertThat(answers)
                .hasSize(5)
                .contains(Optional.of(new SourceProbe.Summary(2, Map.of(accounts, 2L), Map.of(accounts, 2L))));
    }

    @Test
    void aHoldExpiresAtTheSourceAndThenTheAttemptFails() {
        SourceProbe.Attempt attempt = roundOne();
        assertThat(SimulatedSource.position(source.commit(INSERT.formatted(2)))).isEqualTo(2);
        assertThat(sim.<Boolean>await(
                        done -> attempt.confirm(verdict -> done.accept(verdict instanceof SourceProbe.Verdict.Stood))))
                .isFalse();
    }

    @Test
    void overlappingHoldsCannotStarveAWriter() {
        roundOne();
        source.client.every(Duration.ofMillis(10), () -> source.probe.begin(HOLD, _ -> {}));
        Duration start = sim.elapsed();
        source.commit(INSERT.formatted(2));
        assertThat(sim.elapsed().minus(start)).isLessThan(HOLD.plusMillis(15));
    }

    @Test
    void aPrimaryWithoutItsQuorumConfirmsNothing() {
        SourceProbe.Attempt attempt = roundOne();
        sim.network().isolate(source.primary(), "client");
        assertThat(sim.<Boolean>await(
                        done -> attempt.confirm(verdict -> done.accept(verdict instanceof SourceProbe.Verdict.Stood))))
                .isFalse();
    }

    @Test
    void anAttemptEndsWithItsPrimaryAndTheNextCountsWhatItInherited() {
        SourceProbe.Attempt attempt = roundOne();
        source.startCommit(INSERT.formatted(2));
        sim.runFor(HOLD.dividedBy(2));
        sim.node(source.primary()).kill();
        sim.runFor(Duration.ofSeconds(2));
        assertThat(sim.<Boolean>await(
                        done -> attempt.confirm(verdict -> done.accept(verdict instanceof SourceProbe.Verdict.Stood))))
                .isFalse();
        roundOne();
        assertThat(position).isEqualTo(2);
    }
}
