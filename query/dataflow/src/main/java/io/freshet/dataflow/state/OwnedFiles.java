package io.freshet.dataflow.state;

import io.freshet.core.storage.ScratchFile;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** Every file that a range has open, finished or not, so that its end frees them all at once. Any thread may use it. */
final class OwnedFiles {
    private final Set<ScratchFile> open = new LinkedHashSet<>();
    private final List<ScratchFile> unwanted = new ArrayList<>();
    private final Executor background;
    private boolean closed;

    OwnedFiles(Executor background) {
        this.background = background;
    }

    /** One that comes too late is closed, so whoever was going to write it stops. */
    synchronized ScratchFile adopt(ScratchFile file) {
        if (closed) {
            file.close();
        } else {
            open.add(file);
        }
        return file;
    }

    synchronized void closeSoon(ScratchFile file) {
        unwanted.add(file);
    }

    /** For the range's thread. Deleting a big file, or any on a busy disk, takes longer than a step may. */
    synchronized void startClosing() {
        if (!unwanted.isEmpty()) {
            List<ScratchFile> files = List.copyOf(unwanted);
            unwanted.clear();
            background.execute(() -> files.forEach(this::close));
        }
    }

    private void close(ScratchFile file) {
        synchronized (this) {
            open.remove(file);
        }
        file.close();
    }

    void closeAll() {
        List<ScratchFile> left;
        synchronized (this) {
            closed = true;
            left = List.copyOf(open);
        }
        left.forEach(this::close);
    }
}
