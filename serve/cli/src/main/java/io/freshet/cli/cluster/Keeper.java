package io.freshet.cli.cluster;

import io.freshet.runtime.admin.Exits;
import io.freshet.runtime.real.NodeProcess;
import java.util.List;

/**
 * A shell that runs one node and starts it again when it ends by itself: out of memory, on a bad disk or a bug, or in a crash
 * of the JVM. A node that is killed stays down. So does one that fails before it has been seen to start, since whoever is
 * starting it reports that. One that was asked to restart comes back too, after a pause in which a command in this folder can
 * start it with the settings as they are now. There is no pause if it asks while it is starting, as a store's voter does that
 * hears of a restore, since no command could find this keeper to dismiss it.
 */
final class Keeper {
    /** The pause doubles from 1 s to 16 s while the node keeps ending within a minute. */
    private static final String SCRIPT = """
            pid_file=$1 keeper_file=$2 pause=1
            shift 2
            while :; do
              began=$(date +%s)
              "$@" &
              (umask 077 && echo $! >"$pid_file.new" && mv "$pid_file.new" "$pid_file") ||
                printf '%-7s\\n' $! 1<>"$pid_file" # In place, if the disk is full.
              wait $! 2>/dev/null
              status=$?
              case $status in 3 | FAILED | 134) ;; RESTART) began=$(date +%s) pause=4 ;; *) exit $status ;; esac
              if [ "$(cat "$keeper_file" 2>/dev/null)" != $$ ]; then
                [ $status = RESTART ] && continue
                exit $status
              fi
              [ $(($(date +%s) - began)) -lt 60 ] || pause=1
              echo "The node ended with status $status, and starts again in $pause s."
              sleep $pause
              [ $pause -ge 16 ] || pause=$((2 * pause))
            done
            """.replace("FAILED", Integer.toString(NodeProcess.FAILED))
            .replace("RESTART", Integer.toString(Exits.statusFor(0)));

    private Keeper() {}

    /** What goes before the node's command. The keeper restarts it only once its own pid is in the keeper's file. */
    static List<String> prefix(ClusterFolder folder, String node) {
        return List.of(
                "sh",
                "-c",
                SCRIPT,
                "freshet-keeper",
                folder.pidFile(node).toString(),
                folder.keeperFile(node).toString());
    }
}
