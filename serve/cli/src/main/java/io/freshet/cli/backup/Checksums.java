package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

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
record Checksums(BackupFiles backup, SequencedMap<String, String> hashes) {
    static final String FILE_NAME = "SHA256SUMS";

    private static final Pattern LINE = Pattern.compile("(\\p{XDigit}{64}) {2}(.+)");

    static Checksums read(BackupFiles backup) throws IOException {
        SequencedMap<String, String> hashes = new LinkedHashMap<>();
        try (InputStream in = backup.open(FILE_NAME)) {
            new String(in.readAllBytes(), StandardCharsets.ISO_8859_1).lines().forEach(text -> {
                Matcher line = LINE.matcher(text);
                require(line.matches(), backup.describe(FILE_NAME) + " is damaged");
                hashes.put(line.group(2), line.group(1));
            });
        }
        return new Checksums(backup, hashes);
    }

    byte[] text() {
        return hashes.entrySet().stream()
                .map(entry -> entry.getValue() + "  " + entry.getKey() + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
    }

    /** Requires that a file with this hash is the one that the backup was made with. */
    void verify(String name, String hash) {
        requireSame(name, hash.equals(hashes.get(name)));
    }

    /** Whether the backup was made with a file, or a folder that has files, of this name. */
    boolean lists(String name) {
        return !namesUnder(name).isEmpty();
    }

    /** Requires that a copy of a folder is exactly what the backup was made with under this name. */
    void verify(String name, Path copy) throws IOException {
        Set<String> missing = namesUnder(name);
        for (Path file : FileTrees.files(copy)) {
            String own = Path.of(name).resolve(copy.relativize(file)).toString();
            requireSame(own, missing.remove(own) && hashOf(file).equals(hashes.get(own)));
        }
        require(missing.isEmpty(), backup + " lacks " + String.join(", ", missing));
    }

    private void requireSame(String name, boolean isSame) {
        require(isSame, backup.describe(name) + " is damaged, or belongs to another backup");
    }

    private Set<String> namesUnder(String name) {
        return hashes.keySet().stream()
                .filter(listed -> listed.equals(name) || listed.startsWith(name + "/"))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    static String hashOf(Path file) throws IOException {
        try (InputStream bytes = Files.newInputStream(file);
                DigestInputStream in = new DigestInputStream(bytes, newDigest())) {
            in.transferTo(OutputStream.nullOutputStream());
            return hex(in.getMessageDigest());
        }
    }

    static String hex(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest());
    }

    static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM has SHA-256", e);
        }
    }
}
