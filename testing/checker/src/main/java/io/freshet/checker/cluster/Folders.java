package io.freshet.checker.cluster;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** What a bad disk does to a node's folder. None of it knows what the files mean. */
public final class Folders {
    private static final int BLOCK = 4096;

    private Folders() {}

    /** A file with several links counts once. */
    public static long size(Path folder) throws IOException {
        Map<Object, Long> sizes = new HashMap<>();
        for (File file : files(folder)) {
            try {
                BasicFileAttributes attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
                sizes.put(attributes.fileKey(), attributes.size());
            } catch (NoSuchFileException _) {
                // A running node has deleted it meanwhile.
            }
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    public static void empty(Path folder) throws IOException {
        for (File child : children(folder.toFile())) {
            delete(child.toPath());
        }
    }

    public static void delete(Path folder) throws IOException {
        empty(folder);
        Files.delete(folder);
    }

    public static void copy(Path from, Path to) throws IOException {
        for (File file : files(from)) {
            Path copy = to.resolve(from.relativize(file.toPath()));
            Files.createDirectories(copy.getParent());
            try {
                Files.copy(file.toPath(), copy);
            } catch (NoSuchFileException _) {
                // A running node has deleted it meanwhile.
            }
        }
    }

    /** Gives a folder the files of another, in place of its own. */
    public static void replace(Path folder, Path other) throws IOException {
        empty(folder);
        copy(other, folder);
    }

    /** Cuts the end off the file that was written last, and leaves rubbish in its place. */
    public static String tear(Path folder, RandomGenerator random) throws IOException {
        Optional<File> newest = files(folder).stream()
                .filter(file -> file.length() > 0)
                .max(Comparator.comparingLong(File::lastModified));
        if (newest.isEmpty()) {
            return "there is no file to tear";
        }
        try (RandomAccessFile file = new RandomAccessFile(newest.get(), "rw")) {
            long cut = Math.max(0, file.length() - random.nextInt(1, 4 * BLOCK));
            byte[] rubbish = new byte[random.nextInt(BLOCK)];
            random.nextBytes(rubbish);
            file.setLength(cut);
            file.seek(cut);
            file.write(rubbish);
            return "tore " + newest.get() + " at " + cut;
        }
    }

    /** Flips one bit in each of about half the files, and always in the largest. */
    public static String flipBits(Path folder, RandomGenerator random) throws IOException {
        List<File> files = files(folder).stream()
                .filter(file -> file.length() > 0)
                .sorted(Comparator.comparingLong(File::length).reversed())
                .toList();
        List<String> flipped = new ArrayList<>();
        for (File victim : files) {
            if (flipped.isEmpty() || random.nextBoolean()) {
                try (RandomAccessFile file = new RandomAccessFile(victim, "rw")) {
                    long at = random.nextLong(file.length());
                    file.seek(at);
                    int old = file.read();
                    file.seek(at);
                    file.write(old ^ (1 << random.nextInt(Byte.SIZE)));
                    flipped.add(folder.relativize(victim.toPath()) + " at " + at);
                }
            }
        }
        return "flipped bits in " + flipped;
    }

    /** Unlike {@link Files#walk}, this doesn't mind a running node deleting files meanwhile. */
    public static List<File> files(Path folder) {
        List<File> files = new ArrayList<>();
        for (File child : children(folder.toFile())) {
            files.addAll(child.isDirectory() ? files(child.toPath()) : List.of(child));
        }
        return files;
    }

    public static List<File> children(File folder) {
        File[] children = folder.listFiles();
        return children == null ? List.of() : List.of(children);
    }
}
