package io.freshet.checker.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Where a backup is kept: its address and options as commands take them, and what they need in their environment. */
public record Shelter(List<String> words, Map<String, String> environment) {
    public static Shelter folder(Path folder) {
        return new Shelter(List.of(folder.toString()), Map.of());
    }
}
