package io.freshet.checker.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A node as {@code freshet status --json} shows it.
 *
 * @param source the source of a voter or a replica, and otherwise empty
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
        Path folder) {
    static Node of(JsonNode json) {
        return new Node(
                json.path("name").asText(),
                json.path("role").asText(),
                json.path("source").asText(""),
                json.path("machine").asText(""),
                json.path("leader").asBoolean(),
                json.path("up").asBoolean(),
                json.path("ready").asBoolean(),
                json.path("pid").asLong(),
                Path.of(json.path("dir").asText()));
    }

    /** Whether its process is on this machine. A dead one stays listed until it is collected, but has no command. */
    public boolean runsHere() {
        return pid > 0
                && ProcessHandle.of(pid)
                        .flatMap(process -> process.info().command())
                        .isPresent();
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
