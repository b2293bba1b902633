package io.freshet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Every record that a release could store must still be readable, also one that no kept folder happens to hold. A release's file is
 * what {@link StoredShapes} prints for these roots, with that release's classes.
 */
class ReleasedShapesTest {
    private static final List<String> ROOTS = List.of(
            "cli.backup.BackupFolder$Manifest",
            "source.SourceReader$TableRows",
            "consensus.storage.CheckpointLog$Part",
            "consensus.storage.Ledger$Ballot",
            "consensus.storage.Ledger$Stored",
            "controller.ControllerState$Command",
            "controller.ControllerState$Image",
            "postgres.feed.Ledger",
            "postgres.log.CapturedTables$Preface",
            "postgres.log.Command",
            "source.log.CommittedEntry",
            "source.log.LogEntry",
            "source.replica.Checkpoints$Preface",
            "source.replica.ReplicaLog$Stored",
            "source.state.Archive$Remains",
            "source.state.ImagePiece",
            "store.protocol.LogEntry",
            "store.shard.CheckpointPart$Piece",
            "controller.client.CatalogCache$Saved");

    private static final Map<String, String> READ_BY = Map.of(
            "consensus.storage.Ledger$Ballot", "consensus.storage.RaftLog$Ballot",
            "consensus.storage.Ledger$Stored", "consensus.storage.RaftLog$Stored",
            "controller.ControllerState$Command", "controller.Command",
            "postgres.feed.Ledger", "postgres.feed.TableMapping",
            "cli.backup.BackupFolder$Manifest", "migrate.EarlierManifest",
            "postgres.log.CapturedTables$Preface", "capture.log.CapturedTables$Preface",
            "source.SourceReader$TableRows", "cli.backup.SavedRows",
            "postgres.log.Command", "capture.log.Command");

    private final Map<String, List<String>> released = new HashMap<>();
    private final Map<String, List<String>> present = new HashMap<>();
    private final Set<List<String>> compared = new HashSet<>();
    private final List<String> breaks = new ArrayList<>();

    @Test
    void everyRecordOfFormat4IsStillReadable() throws IOException, ClassNotFoundException {
        for (String line :
                Files.readAllLines(Program.ROOT.resolve("testing/e2e/src/test/resources/folders/shapes-4.txt"))) {
            List<String> words = List.of(line.split(" "));
            released.put(words.getFirst(), words.subList(1, words.size()));
        }
        present.putAll(StoredShapes.of(
                ROOTS.stream().map(root -> READ_BY.getOrDefault(root, root)).toList(), 4));

        ROOTS.forEach(root -> compare(root, READ_BY.getOrDefault(root, root)));

        assertThat(breaks).isEmpty();
        assertThat(compared).extracting(List::getFirst).containsAll(released.keySet());
    }

    private void compare(String then, String now) {
        if (!compared.add(List.of(then, now))) {
            return;
        }
        List<String> written = released.get(then);
        List<String> read = present.get(now);
        boolean isChoice = written.stream().anyMatch(part -> part.contains("="));
        for (int i = 0; i < written.size(); i++) {
            String tag = written.get(i).substring(0, written.get(i).indexOf('=') + 1);
            String reader = read.stream()
                    .skip(isChoice ? 0 : i)
                    .filter(part -> part.startsWith(tag))
                    .findFirst()
                    .orElse("nothing");
            if (!agree(written.get(i), reader)) {
                breaks.add("%s: %s is read as %s".formatted(then, written.get(i), reader));
            }
        }
        if (!isChoice && !read.stream().skip(written.size()).allMatch(field -> field.startsWith("?"))) {
            breaks.add(now + " has a new field that can't be null");
        }
    }

    private boolean agree(String written, String read) {
        List<String> then = List.of(written.split("[,=]"));
        List<String> now = List.of(read.split("[,=]"));
        boolean alike = then.size() == now.size();
        for (int i = 0; alike && i < then.size(); i++) {
            if (released.containsKey(then.get(i)) && present.containsKey(now.get(i))) {
                compare(then.get(i), now.get(i));
            } else {
                alike = then.get(i).equals(now.get(i));
            }
        }
        return alike;
    }
}
