// Sends one tip, as an app does: it is written on screen, and leaves in the background.
//
//   tip GENESIS FOLDER TEXT

import Foundation
import Lanternwire

final class Changes: Listener {
    let next = DispatchSemaphore(value: 0)

    func onEvent(event: Event) { next.signal() }
}

let (arguments, changes) = (CommandLine.arguments, Changes())
let genesis = try Data(contentsOf: URL(fileURLWithPath: arguments[1]))
let source = try Source.openSuspended(folder: arguments[2], genesis: genesis, proxy: nil)
try source.listen(listener: changes)
try source.resume()
while try !source.newsrooms().contains(where: \.open) { changes.next.wait() }
let passphrase = newPassphrase()
try source.create(passphrase: passphrase)
_ = try source.send(newsroom: source.newsrooms().first(where: \.open)!.id, text: arguments[3])
try source.stopListening()

// An app leaves these runs to the system's scheduler, and has no passphrase between them.
while try source.threads()[0].messages[0].state != .stored {
    try source.lock()
    try source.suspend()
    _ = try source.runFor(milliseconds: 10 * source.status().slotMs)
    try source.unlock(passphrase: passphrase)
}
print("Stored. Passphrase: \(passphrase)")
