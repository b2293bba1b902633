package io.freshet.cli;

import io.freshet.cli.command.RootCommand;
import io.freshet.core.ClusterVersion;

/** The entry point of {@code ./freshet}. */
public final class Freshet {
    private Freshet() {}

    public static void main(String[] args) {
        ClusterVersion.startAtOldest();
        System.exit(RootCommand.execute(args));
    }
}
