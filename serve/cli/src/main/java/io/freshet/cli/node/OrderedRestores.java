package io.freshet.cli.node;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.runtime.admin.Exits;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import io.freshet.store.RestoreMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * A store voter's part in a restore that is ordered through the membership, because no command can reach its folder. The
 * order is noted in the folder and carried out by the next start, before the old data is read, so it works on a voter that
 * can't start with that data. Voters hear only those that have obeyed the same order, so none fetches the old data back.
 */
final class OrderedRestores {
    private static final String ORDERS = "restored/ordered";
    private static final String DISCARDED = "discarded";

    private OrderedRestores() {}

    /** Carries out the latest order, ends the process when a later one comes, and gives the loop to start the voter on. */
    static Env obey(Env env, Path folder) {
        long order = noteLatest(env);
        env.onMembership(() -> restartAfter(order, env));
        restartAfter(order, env);
        if (order == 0) {
            return env;
        }
        emptyOnce(order, env, folder);
        return ForwardingEnv.withInstances(
                env, protocol -> protocol.name().equals(ReplicatedGroup.PEERS_PROTOCOL), _ -> Long.toString(order));
    }

    /** The cluster file may be older than what the folder has noted. */
    private static long noteLatest(Env env) {
        long noted = env.disk().list(ORDERS).stream()
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
        long heard = env.config().membership().restoreCount();
        if (heard > noted) {
            env.disk().open(ORDERS + "/" + heard).close();
        }
        return Math.max(noted, heard);
    }

    private static void restartAfter(long obeyed, Env env) {
        if (noteLatest(env) > obeyed) {
            LoggerFactory.getLogger(OrderedRestores.class)
                    .info("Ending, to start again empty: the stores are restored");
            Runtime.getRuntime().halt(Exits.statusFor(0));
        }
    }

    /** One rename discards the data, and the mark comes last, so this can be repeated from any point. */
    private static void emptyOnce(long order, Env env, Path folder) {
        String mark = RestoreMarks.path(order);
        if (env.disk().exists(mark)) {
            return;
        }
        try {
            Path data = folder.resolve(ReplicatedGroup.FOLDER);
            Path discarded = folder.resolve(DISCARDED);
            FileTrees.delete(discarded);
            if (Files.exists(data)) {
                FileTrees.delete(Durably.move(data, discarded));
            }
        } catch (IOException e) {
            throw new DiskException("can't empty " + folder + " for a restore: " + e, e);
        }
        env.disk().open(mark).close();
    }
}
