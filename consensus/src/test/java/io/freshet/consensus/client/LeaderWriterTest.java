package io.freshet.consensus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.write.Stamp;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Protocol;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderWriterTest {
    private static final Protocol<String, Answer> PROTOCOL = Protocol.of("test", 1, String.class, Answer.class);

    record Answer(long id) implements LeaderWriter.Reply {}

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final List<String> received = new ArrayList<>();

    @Test
    void aCommitThatWasReadJustBeforeAPauseWaitsUntilItsClientsDepartureCanBeSeen() {
        LeaderSessions leader = sim.node("s-1").start(LeaderSessions::new);
        leader.serve(PROTOCOL, _ -> received::add);
        leader.open(1);
        SimNode gateway = sim.node("s-2");
        Env env = gateway.start(own -> own);
        LeaderWriter<String, Answer> writer =
                new LeaderWriter<>(env, List.of("s-1"), PROTOCOL, "the leader", Duration.ofSeconds(30), () -> {});
        sim.runFor(Duration.ofSeconds(1));

        gateway.pause();
        Commit abandoned = new Commit("abandoned");
        env.execute(() -> {
            writer.send(abandoned);
            env.execute(() -> writer.cancel(abandoned, new SqlError(SqlState.QUERY_CANCELED, "its client has gone")));
        });
        sim.runFor(Duration.ofSeconds(3));
        gateway.resume();
        sim.runFor(Duration.ofSeconds(1));
        writer.send(new Commit("later"));
        sim.runFor(Duration.ofSeconds(1));

        assertThat(received).containsExactly("later");
    }

    private static final class Commit extends WriteRequest<String, Answer> {
        private final String text;

        Commit(String text) {
            this.text = text;
        }

        @Override
        protected boolean commits() {
            return true;
        }

        @Override
        protected String message(Stamp stamp) {
            return text;
        }

        @Override
        protected void onReply(Answer reply) {}

        @Override
        protected void onFailure(SqlError error) {}
    }
}
