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
import java.util.function.Consumer;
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

    @Test
    void aRequestGoesOnToNewLeadersWhileTheOldOnesLiveButNotForEver() {
        Commit commit = sendThroughLeaders(8, _ -> {});

        assertThat(commit.timesOffered).isEqualTo(6);
        assertThat(commit.failures).singleElement().asString().contains("was replaced 6 times");
    }

    @Test
    void aRequestIsTakenBackOnceTwoLeadersHaveEndedThoughTheyAreBack() {
        Commit commit = sendThroughLeaders(8, member -> {
            sim.node(member).kill();
            sim.node(member).restart();
        });

        assertThat(commit.timesOffered).isEqualTo(2);
        assertThat(commit.failures).singleElement().asString().contains("was lost twice");
    }

    @Test
    void aRequestIsNotBlamedForLeadersThatGreetOnlyAfterTheirSuccessor() {
        Commit commit = sendThroughLeaders(3, member -> {
            sim.network().isolate(member);
            if (member.equals("s-3")) {
                sim.after(Duration.ofMillis(250), sim.network()::heal);
            }
        });

        assertThat(commit.timesOffered).isEqualTo(3);
    }

    /** Each leader in turn gets the request, meets this fate without answering, and stops leading. */
    private Commit sendThroughLeaders(int terms, Consumer<String> fate) {
        List<String> members = List.of("s-1", "s-2", "s-3");
        members.forEach(member -> sim.node(member).start(env -> {
            LeaderSessions sessions = new LeaderSessions(env);
            sessions.serve(PROTOCOL, _ -> received::add);
            return sessions;
        }));
        LeaderWriter<String, Answer> writer = new LeaderWriter<>(
                sim.tool("client"), members, PROTOCOL, "the leader", Duration.ofSeconds(30), () -> {});
        Commit commit = new Commit("request");
        writer.send(commit);
        for (int term = 1; term <= terms; term++) {
            String member = members.get(term % members.size());
            sim.node(member).instance(LeaderSessions.class).open(term);
            sim.runFor(Duration.ofMillis(600));
            fate.accept(member);
            sim.runFor(Duration.ofMillis(100));
            sim.node(member).instance(LeaderSessions.class).closeAll();
            sim.runFor(Duration.ofMillis(100));
        }
        sim.runFor(Duration.ofSeconds(3));
        return commit;
    }

    private static final class Commit extends WriteRequest<String, Answer> {
        private final String text;
        private final List<SqlError> failures = new ArrayList<>();
        private int timesOffered;

        Commit(String text) {
            this.text = text;
        }

        @Override
        protected boolean commits() {
            return true;
        }

        @Override
        protected String message(Stamp stamp) {
            timesOffered += stamp.attempt() == Stamp.Attempt.INQUIRY ? 0 : 1;
            return text;
        }

        @Override
        protected void onReply(Answer reply) {}

        @Override
        protected void onFailure(SqlError error) {
            failures.add(error);
        }
    }
}
