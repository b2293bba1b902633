package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.status.Admin;
import io.freshet.consensus.client.GoOnWithout;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Orders a cluster's founding, once all the controller's voters are there to take that. */
final class Founder {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Admin admin;
    private final List<String> voters;
    private boolean isNew;

    private Founder(Admin admin) {
        this.admin = admin;
        this.voters = admin.config().names(Role.CONTROLLER);
    }

    /** Returns once the controller is at work, with whether this has founded it. */
    static boolean found(Admin admin) {
        Founder founder = new Founder(admin);
        require(
                Poll.until(founder::isFounded, PATIENCE),
                "the controller doesn't answer, and a new cluster needs all of " + String.join(", ", founder.voters));
        return founder.isNew;
    }

    private boolean isFounded() {
        Map<String, NodeStatus> statuses = admin.statuses();
        List<String> answering = voters.stream().filter(statuses::containsKey).toList();
        if (answering.stream().map(statuses::get).anyMatch(NodeStatus::ready)) {
            return true;
        }
        isNew = isNew || answering.stream().anyMatch(this::obeys);
        return false;
    }

    private boolean obeys(String voter) {
        try {
            admin.goOn(voter, GoOnWithout.ANY_DATA);
            return true;
        } catch (CommandException _) {
            // Some voter has a history, or has yet to be heard from.
            return false;
        }
    }
}
