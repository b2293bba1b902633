package io.freshet.bench.drive;

import io.freshet.bench.data.Batch;
import io.freshet.bench.data.Table;
import io.freshet.bench.verify.History;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyIn;

/** A batch as files, written before anything is timed. Its COPY and the oracle both read them. */
public record BatchFiles(List<Path> pieces) {
    private static final int MESSAGE_BYTES = 1 << 16;

    public static BatchFiles write(Batch batch, History history, PrintWriter out) {
        Progress progress = new Progress(out, "Writing the batch's %,d files", batch.pieces());
        List<Path> pieces = Parallel.map(
                IntStream.range(0, batch.pieces()).boxed().toList(), Parallel.clientThreads(), (_, number) -> {
                    Path file = Files.writeString(history.batchFile(number), batch.piece(number));
                    progress.advance(1);
                    return file;
                });
        progress.finish();
        return new BatchFiles(pieces);
    }

    /** Loads the rows in small transactions, as the workload's own are. Returns the source's position. */
    public Frontier load(Gateways gateways, History history, PrintWriter out) {
        Progress progress = new Progress(out, "Loading the batch's %,d files", pieces.size());
        List<Frontier> positions = Parallel.map(pieces, Parallel.clientThreads(), (turn, piece) -> {
            try (Connection connection = gateways.pick(turn).connect()) {
                Frontier position = Setup.copy(connection, Table.SHIPMENTS.qualifiedName(), Files.readString(piece));
                progress.advance(1);
                return position;
            }
        });
        progress.finish();
        history.edited(new History.BatchEdit(0, false, 0, "true"));
        return positions.stream().reduce(Frontier.EMPTY, Frontier::join);
    }

    /** Sends every row, and returns how many the server took. */
    long send(CopyIn copy) throws IOException, SQLException {
        for (Path piece : pieces) {
            byte[] lines = Files.readAllBytes(piece);
            for (int from = 0; from < lines.length; from += MESSAGE_BYTES) {
                copy.writeToCopy(lines, from, Math.min(MESSAGE_BYTES, lines.length - from));
            }
        }
        return copy.endCopy();
    }
}
