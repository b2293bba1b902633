package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.backup.NewHistory;
import io.freshet.cli.status.Logins;
import io.freshet.core.Versions;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A new cluster's secret and first password: random ones, or those of a folder that every machine has. */
final class IdentityOptions {
    private static final int LEAST_SECRET_LENGTH = 32;

    @Option(
            names = "--identity",
            paramLabel = "FOLDER",
            description = {
                "Take the files secret and password from there, so that each machine can write the cluster file for itself.",
                "The cluster then begins only with freshet apply.",
                "With a file history too, which has the microseconds since 1970, the cluster waits for a restore.",
                "A file that the machine has already stays, and gets the settings."
            })
    private @Nullable Path folder;

    boolean isGiven() {
        return folder != null;
    }

    ClusterConfig found(List<NodeSpec> nodes) throws IOException {
        if (folder == null) {
            return Logins.withNewPassword(ClusterConfig.of(nodes));
        }
        String secret = Files.readString(folder.resolve("secret")).strip();
        String password = Files.readString(folder.resolve("password")).strip();
        require(
                secret.length() >= LEAST_SECRET_LENGTH,
                folder.resolve("secret") + " must have " + LEAST_SECRET_LENGTH + " random characters or more");
        require(!password.isEmpty(), folder.resolve("password") + " is empty");
        // The cluster may be running, halfway through an upgrade. A file of a later version would raise it.
        ClusterConfig config = new ClusterConfig(
                        ClusterConfig.VERSION, secret, false, Map.of(ClusterSetting.PASSWORD.name(), password), nodes)
                .atVersion(Versions.OF_THIS_BUILD.oldest());
        Path history = folder.resolve("history");
        return Files.exists(history)
                ? NewHistory.awaiting(config, Files.readString(history).strip())
                : config;
    }
}
