package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.status.Admin;
import io.freshet.consensus.client.GoOnWithout;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.source.LostCommits.LossAccepted;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "go-on",
        description = {
            "Let voters that have restarted stop waiting to hear from one that is down.",
            "Use it only if their folders are their own, complete and current. If one is an old copy, "
                    + "acknowledged commits can be lost."
        })
final class GoOnCommand extends ClusterCommand {
    @Option(names = "--without", required = true, paramLabel = "NODE", description = "The voter that is down.")
    private String name;

    /**
     * It gets a group going whose only whole folder is lost; the time that it saves was not measured. It is off by default
     * because the group then forgets any acknowledged commit that only the lost voter had. Turn it on when that folder can't be
     * brought back, and a backup would lose more. See journal/bugs/replace-discards-the-only-copy-of-acknowledged-commits.md.
     */
    @Option(
            names = "--accept-loss",
            description = "Go on even if a voter's folder was empty or damaged. Acknowledged commits may be lost.")
    private boolean acceptLoss;

    @Override
    void run() throws IOException {
        try (Admin admin = new Admin(clusterOfThisRelease().config())) {
            ClusterConfig config = admin.config();
            NodeSpec lost = config.node(name);
            require(lost.role().isVoter(), name + " is not a voter, so nothing waits for it");
            Set<String> answering = admin.statuses().keySet();
            require(!answering.contains(name), name + " is running");
            List<String> survivors =
                    config.groupOf(lost).stream().filter(answering::contains).toList();
            require(!survivors.isEmpty(), "no other voter of " + name + "'s group is answering");
            for (String voter : survivors) {
                admin.goOn(voter, new GoOnWithout(name, acceptLoss));
            }
            out().println(String.join(" and ", survivors) + " will go on without " + name + ".");
            String source = lost.source();
            if (acceptLoss && source != null) {
                // The gateways may know of what only the lost voter had.
                AcceptLossCommand.send(admin, source)
                        .filter(LossAccepted::wasAny)
                        .ifPresent(answer -> out().println(AcceptLossCommand.describe(answer, source)));
            }
        }
    }
}
