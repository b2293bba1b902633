package io.freshet.checker.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node as {@code freshet status --json} shows it.
 *
 * @param source the source of a voter or a replica, and otherwise empty
 * @param process the one that had the pid when the status was read. It knows its time of starting, so a later process or
 *     thread that is given the same pid is not taken for it.
 */
public record Node(
        String name,
        String role,
        String source,
        String machine,
        boolean leader,
        boolean up,
        boolean ready,
        long pid,
        @Nullable ProcessHandle process,
        Path folder) {
    static Node of(JsonNode json) {
        long pid = json.path("pid").asLong();
        return new Node(
                json.path("name").asText(),
                json.path("role").asText(),
                json.path("source").asText(""),
                json.path("machine").asText(""),
                json.path("leader").asBoolean(),
                json.path("up").asBoolean(),
                json.path("ready").asBoolean(),
                pid,
                pid > 0 ? ProcessHandle.of(pid).orElse(null) : null,
                Path.of(json.path("dir").asText()));
    }

    /** Whether its process is on this machine. A dead one stays listed until it is collected, but has no command. */
    public boolean runsHere() {
        return process != null && process.isAlive() && process.info().command().isPresent();
    }

    /** Whether a thread of its process whose name starts so is computing or waiting for the disk. */
    public boolean hasRunningThread(String name) {
        for (File thread : Folders.children(new File("/proc/" + pid + "/task"))) {
            try {
                if (Files.readString(thread.toPath().resolve("stat"))
                        .matches("(?s)\\d+ \\(" + name + ".*\\) [RD] .*")) {
                    return true;
                }
            } catch (IOException _) {
                // The thread has ended meanwhile.
            }
        }
        return false;
    }

    /** What the names of one replicated group's voters have in common. */
    public String group() {
        return name.substring(0, name.lastIndexOf('-'));
    }
}
