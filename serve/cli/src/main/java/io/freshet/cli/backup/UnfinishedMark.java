package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One restore's or backup's right to delete what such a command writes in a folder. The mark is locked while that runs. It gets its one byte once
 * it has been seen to be alone in the folder, so nothing of those names beside a mark that has the byte is finished work.
 */
final class UnfinishedMark implements Closeable {
    private static final Pattern DRAFT = Pattern.compile("draft\\d+\\.tmp");

    private final Path file;
    private final OwnNames ownNames;

    /** Closing any other channel to the file would give up the lock. */
    private final FileChannel channel;

    /** The names that the command writes in its folder. */
    interface OwnNames {
        Predicate<String> read() throws IOException;
    }

    private UnfinishedMark(Path file, OwnNames ownNames, FileChannel channel) {
        this.file = file;
        this.ownNames = ownNames;
        this.channel = channel;
    }

    /** Refuses at once a folder that a restore can't claim. It changes nothing, and may not hold for long. */
    static void checkFree(Path dir) throws IOException {
        Path file = new ClusterFolder(dir).unfinishedMark();
        if (Files.exists(dir) && !Files.exists(file) && !beside(file).isEmpty()) {
            throw taken(dir);
        }
    }

    /** Claims a folder for a restore. */
    static UnfinishedMark claim(Path dir) throws IOException {
        checkFree(dir);
        ClusterFolder folder = ClusterFolder.create(dir);
        return claim(
                folder.unfinishedMark(), folder::ownNames, "another restore is running in " + dir, () -> taken(dir));
    }

    /**
     * Claims the folder that the mark is to be in.
     *
     * @param busy what to say if another command has the mark
     * @param taken what to throw if the folder holds finished work
     */
    static UnfinishedMark claim(Path file, OwnNames ownNames, String busy, Supplier<CommandException> taken)
            throws IOException {
        FileChannel.open(file, CREATE, WRITE).close();
        Object identity = identityOf(file);
        UnfinishedMark mark = new UnfinishedMark(file, ownNames, FileChannel.open(file, WRITE));
        try {
            mark.take(identity, busy, taken);
            return mark;
        } catch (IOException | RuntimeException e) {
            mark.close();
            throw e;
        }
    }

    private void take(Object identity, String busy, Supplier<CommandException> taken) throws IOException {
        require(channel.tryLock() != null, busy);
        // The restore that had the lock until now may have finished, and deleted the file that was opened.
        if (!Files.exists(file) || !identityOf(file).equals(identity)) {
            throw taken.get();
        }
        if (channel.size() == 0 && !beside(file).isEmpty()) {
            Durably.delete(file);
            throw taken.get();
        }
        channel.write(ByteBuffer.allocate(1), 0);
        channel.force(true);
        Durably.syncWithName(file.resolveSibling(""));
    }

    /** Deletes what the command has written, and leaves whatever else was put beside the mark. */
    void clear() throws IOException {
        Predicate<String> isOwn = ownNames.read().or(DRAFT.asMatchPredicate());
        List<Path> own = beside(file).stream()
                .filter(entry -> isOwn.test(entry.getFileName().toString()))
                // A cluster file goes last, since it names the nodes' folders.
                .sorted(Comparator.comparing(entry -> entry.endsWith(ClusterConfig.FILE_NAME)))
                .toList();
        for (Path entry : own) {
            FileTrees.delete(entry);
        }
    }

    /** Deletes the mark too, and the folder if it is then empty. */
    void discard() throws IOException {
        clear();
        finish();
        if (beside(file).isEmpty()) {
            Files.delete(file.resolveSibling(""));
        }
    }

    /** What is in the folder stays from now on. */
    void finish() throws IOException {
        Durably.delete(file);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static Object identityOf(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino");
    }

    /** All else in a mark's folder. */
    static List<Path> beside(Path file) throws IOException {
        try (Stream<Path> entries = Files.list(file.resolveSibling(""))) {
            return entries.filter(entry -> !entry.equals(file)).toList();
        }
    }

    private static CommandException taken(Path dir) {
        String advice = Files.exists(new ClusterFolder(dir).configFile())
                ? ". If a restore into it was interrupted, all was loaded: run freshet up there, or with agents freshet apply"
                : "";
        return new CommandException(dir + " exists already, and a new history needs a new folder" + advice);
    }
}
