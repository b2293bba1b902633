package io.freshet.postgres.decode;

import io.freshet.postgres.server.CodePage;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What a stream's transactions go through on their way from the {@link Reassembly} to the outbox. */
final class Stages implements Reassembly.Next, AutoCloseable {
    private final Drafter drafter;
    private final Decoder decoder;
    private final Lookahead lookahead;
    private final EnteringRows.Pulse pulse;

    Stages(
            ChangeStream.Job job,
            EnteringRows rows,
            @Nullable CodePage codePage,
            Decoder.Room room,
            EnteringRows.Pulse pulse) {
        this.drafter = new Drafter(job, codePage);
        this.decoder = new Decoder(job, room, drafter, codePage);
        this.lookahead = new Lookahead(job, rows, codePage, decoder);
        this.pulse = pulse;
    }

    Lookahead lookahead() {
        return lookahead;
    }

    @Override
    public void accept(Frame frame) throws SQLException, InterruptedException {
        lookahead.accept(frame);
        pulse.send();
    }

    @Override
    public void onBlock(Parts parts) {
        if (lookahead.holdsNothing()) {
            drafter.onBlock(parts);
        }
    }

    @Override
    public Draft.@Nullable Extent endDraft(Parts parts) {
        Draft draft = drafter.of(parts);
        return draft == null ? null : draft.end();
    }

    @Override
    public boolean adopt(Parts parts) throws SQLException, InterruptedException {
        Draft draft = drafter.of(parts);
        return draft != null && lookahead.holdsNothing() && decoder.adopt(draft);
    }

    @Override
    public void withdraw(Parts parts) {
        if (drafter.of(parts) != null) {
            drafter.withdraw();
        }
    }

    @Override
    public void close() {
        drafter.close();
        lookahead.close();
    }
}
