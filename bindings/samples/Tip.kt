// Sends one tip from a JVM, as an app does: it is written on screen, and leaves in the background.
//
//   kotlinc -cp classes.jar bindings/samples/Tip.kt -include-runtime -d tip.jar
//   java -Djna.library.path=target/release -cp tip.jar:classes.jar:jna.jar TipKt GENESIS FOLDER TEXT
//
// classes.jar is the one in the Android archive.

import java.io.File
import java.util.concurrent.LinkedBlockingQueue
import lanternwire.Event
import lanternwire.Listener
import lanternwire.Progress
import lanternwire.Source
import lanternwire.newPassphrase

fun main(arguments: Array<String>) {
    val (genesis, folder, text) = arguments
    val events = LinkedBlockingQueue<Event>()
    Source.openSuspended(folder, File(genesis).readBytes(), null).use { source ->
        source.listen(object : Listener {
            override fun onEvent(event: Event) = events.put(event)
        })
        source.resume()
        while (source.newsrooms().none { it.open }) events.take()
        val passphrase = newPassphrase()
        source.create(passphrase)
        source.send(source.newsrooms().first { it.open }.id, text)
        source.stopListening()

        // An app leaves these runs to the system's scheduler, and has no passphrase between them.
        while (source.threads()[0].messages[0].state != Progress.STORED) {
            source.lock()
            source.suspend()
            source.runFor(10u * source.status().slotMs)
            source.unlock(passphrase)
        }
        println("Stored. Passphrase: $passphrase")
    }
}
