package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The hash of every file of a backup, in the format of {@code sha256sum}. It ties the files to each other, which their own
 * checksums don't.
 *
 * @param hashes by the file's path within the backup
 */
record Checksums(Path backup, SequencedMap<String, String> hashes) {
    static final String FILE_NAME = "SHA256SUMS";

    private static final Pattern LINE = Pattern.compile("(\\p{XDigit}{64}) {2}(.+)");

    /** One file is listed last, so that a list that has it has not been cut short. */
    static void write(Path backup, String last, Path unlisted) throws IOException {
        SequencedMap<String, String> hashes = new LinkedHashMap<>();
        for (Path file : FileTrees.files(backup)) {
            if (!file.equals(unlisted)) {
                hashes.put(backup.relativize(file).toString(), hashOf(file));
            }
        }
        hashes.putLast(last, hashes.get(last));
        String text = hashes.entrySet().stream()
                .map(entry -> entry.getValue() + "  " + entry.getKey() + "\n")
                .collect(Collectors.joining());
        Durably.writePrivately(backup.resolve(FILE_NAME), text.getBytes(StandardCharsets.UTF_8));
    }

    static Checksums read(Path backup) throws IOException {
        Path file = backup.resolve(FILE_NAME);
        SequencedMap<String, String> hashes = new LinkedHashMap<>();
        for (String text : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
            Matcher line = LINE.matcher(text);
            require(line.matches(), file + " is damaged");
            hashes.put(line.group(2), line.group(1));
        }
        return new Checksums(backup, hashes);
    }

    /** Whether the backup was made with a file, or a folder that has files, of this name. */
    boolean lists(String name) {
        return !namesUnder(name).isEmpty();
    }

    /** Requires that a file or folder is exactly what the backup was made with under this name. It may be a copy. */
    void verify(String name, Path copy) throws IOException {
        Set<String> missing = namesUnder(name);
        for (Path file : FileTrees.files(copy)) {
            String own = Path.of(name).resolve(copy.relativize(file)).toString();
            require(
                    missing.remove(own) && hashOf(file).equals(hashes.get(own)),
                    backup.resolve(own) + " is damaged, or belongs to another backup");
        }
        require(missing.isEmpty(), backup + " lacks " + String.join(", ", missing));
    }

    private Set<String> namesUnder(String name) {
        return hashes.keySet().stream()
                .filter(listed -> listed.equals(name) || listed.startsWith(name + "/"))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static String hashOf(Path file) throws IOException {
        try (InputStream bytes = Files.newInputStream(file);
                DigestInputStream in = new DigestInputStream(bytes, MessageDigest.getInstance("SHA-256"))) {
            in.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(in.getMessageDigest().digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }
}
