package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.cli.status.Admin;
import io.freshet.core.SqlError;
import io.freshet.source.LostCommits;
import io.freshet.source.LostCommits.LossAccepted;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept-loss",
        description = {
            "Let a source go on without commits that a gateway has seen, and its voters' folders lack, or without the word of a gateway that is away.",
            "Those commits are then lost for good. Use it only if the voters' current folders can't be put back."
        })
final class AcceptLossCommand extends ClusterCommand {
    @Parameters(paramLabel = "SOURCE", description = "The built-in source that has stopped.")
    private String source;

    @Override
    void run() throws IOException {
        try (Admin admin = new Admin(clusterOfThisRelease().config())) {
            require(admin.config().sources().contains(source), "there is no built-in source \"" + source + "\"");

            LossAccepted answer = send(admin, source)
                    .orElseThrow(() -> new CommandException("source " + source
                            + " has no primary that answers, so the loss may not have been accepted"));
            out().println(describe(answer, source));
            SqlError refusal = answer.refusal();
            if (refusal != null) {
                throw new CommandException("it takes no requests yet: " + refusal.message() + ". " + refusal.detail());
            }
        }
    }

    static Optional<LossAccepted> send(Admin admin, String source) {
        CompletableFuture<Optional<LossAccepted>> answer = new CompletableFuture<>();
        admin.env().execute(() -> LostCommits.accept(admin.env(), source, answer::complete));
        return answer.join();
    }

    static String describe(LossAccepted answer, String source) {
        return answer.wasAny()
                ? "Source " + source + " has given up the commits that it lost."
                : "No gateway that answers knows of commits that source " + source
                        + " lacks. Nothing was changed in its tables, and it waits for no other gateway.";
    }
}
