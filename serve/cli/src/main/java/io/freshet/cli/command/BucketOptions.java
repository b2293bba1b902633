package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupKey;
import io.freshet.cli.backup.Shelf;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What it takes to keep backups in object storage. */
final class BucketOptions {
    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The key that encrypts backups in a bucket: 32 random bytes in Base64.")
    private @Nullable Path keyFile;

    Shelf shelf(String url, PrintWriter progress) throws IOException {
        if (keyFile == null) {
            throw new CommandException("backups in a bucket are encrypted, so give --key-file."
                    + " Make a key with openssl rand -base64 32, and keep a copy away from the cluster");
        }
        Thread.ofPlatform().daemon().name("rehearsal").start(BackupKey::rehearse);
        return new Shelf(url, new BackupKey(new String(Files.readAllBytes(keyFile), StandardCharsets.UTF_8)), progress);
    }

    Path folder(String path) {
        require(!RootCommand.isUrl(path), "a backup is in a local folder or under an s3:// URL, and at no other URL");
        require(keyFile == null, "--key-file needs an s3:// URL: a backup in a folder is not encrypted");
        return Path.of(path);
    }
}
