package io.freshet.cli;

import io.freshet.cli.command.RootCommand;
import io.freshet.core.ClusterVersion;
import io.freshet.runtime.real.HostNames;

/** The entry point of {@code ./freshet}. */
public final class Freshet {
    private Freshet() {}

    public static void main(String[] args) {
        HostNames.expectMoves();
        ClusterVersion.startAtOldest();
        System.exit(RootCommand.execute(args));
    }
}
