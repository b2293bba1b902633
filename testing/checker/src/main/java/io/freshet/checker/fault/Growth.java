package io.freshet.checker.fault;

import io.freshet.checker.client.Founder;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Fault.Aftermath;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A cluster gains a source or voters, and then loses as many voters as it may. All need one machine. */
final class Growth {
    static final int VOTERS = 5;

    /** It has none of the checker's accounts, so no blow is aimed at its nodes. */
    static final String SOURCE = "events";

    private Growth() {}

    /** The controller's leader is killed while the statement runs. */
    static Aftermath addSource(Stage stage) throws IOException {
        Optional<Founder> founder = stage.begin(clients -> new Founder(clients, SOURCE));
        founder.ifPresent(Founder::awaitMidway);
        Pause.millis(stage.random().nextInt(2000));
        Blow.KILL.deal(stage, Target.CONTROLLER_LEADER.pick(stage));
        founder.ifPresent(stage::finish);
        return Aftermath.of(Limits.ONE_NODE);
    }

    /** The manual lets commits wait for seconds where all the new nodes start on one machine. */
    static Aftermath addVoters(Stage stage) throws IOException {
        stage.say("apply --voters=" + VOTERS);
        stage.cluster().apply("--voters=" + VOTERS);
        int voters = stage.cluster().status().voters();
        stage.setting().verdict().check(Promise.MEMBERSHIP, voters == VOTERS, () -> "there are " + voters + " voters");
        return Aftermath.of(new Limits(List.of(), View.SOURCES, List.of()));
    }

    /** Every group loses its leader and a follower at once, which must cost no more than one node. */
    static Aftermath loseTwo(Stage stage, boolean isSilent) throws IOException {
        if (stage.status().voters() < VOTERS) {
            stage.notDealt("it needs five voters");
            return Aftermath.of(Limits.ONE_NODE);
        }
        List<Node> nodes = new ArrayList<>();
        for (Node leader :
                stage.status().nodes(node -> node.leader() && !node.role().equals("capture"))) {
            nodes.add(leader);
            nodes.add(stage.anyOf(stage.status()
                    .nodes(node -> node.role().equals(leader.role())
                            && node.group().equals(leader.group())
                            && !node.leader())));
        }
        Scripts.loseTogether(stage, nodes, isSilent);
        return Aftermath.of(Limits.ONE_NODE);
    }
}
