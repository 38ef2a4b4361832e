// Runs a phone in an iOS app, on screen and in the background. It has never met the real SDK.
//
// Make one Phone while the app launches. In Info.plist, list "lanternwire.run" under
// BGTaskSchedulerPermittedIdentifiers and "fetch" under UIBackgroundModes.

import BackgroundTasks
import Lanternwire
import Network
import UIKit

final class Phone {
    let source: Source

    private static let task = "lanternwire.run"
    private static let runMs: UInt64 = 25_000
    private let monitor = NWPathMonitor()
    // Calls block, and these must keep their order. A failed write shows in `status().problem`.
    private let queue = DispatchQueue(label: "lanternwire")

    init(genesis: Data) throws {
        let files = FileManager.default
        var folder = files.urls(for: .applicationSupportDirectory, in: .userDomainMask)[0]
            .appendingPathComponent("lanternwire")
        try files.createDirectory(at: folder, withIntermediateDirectories: true)
        var unsaved = URLResourceValues()
        unsaved.isExcludedFromBackup = true
        try folder.setResourceValues(unsaved)
        source = try Source.openSuspended(folder: folder.path, genesis: genesis, proxy: nil)

        monitor.pathUpdateHandler = { [source] path in
            try? source.networkChanged(available: path.status != .unsatisfied)
        }
        monitor.start(queue: queue)
        BGTaskScheduler.shared.register(forTaskWithIdentifier: Self.task, using: nil, launchHandler: run)
        on(UIApplication.didBecomeActiveNotification) { [source] in try? source.resume() }
        on(UIApplication.didEnterBackgroundNotification) { [source] in
            try? source.lock()
            try? source.suspendAfter(milliseconds: Self.runMs)
            Self.schedule()
        }
    }

    private func on(_ name: Notification.Name, call: @escaping () -> Void) {
        _ = NotificationCenter.default.addObserver(forName: name, object: nil, queue: .main) { [queue] _ in
            let time = ExtraTime()
            queue.async {
                call()
                // The phone runs on after the app has left the screen, whether or not a tip is waiting.
                DispatchQueue.main.asyncAfter(deadline: .now() + .milliseconds(Int(Self.runMs))) { time.end() }
            }
        }
    }

    // For every reader. A schedule that began with a tip would give its source away.
    private static func schedule() {
        let request = BGAppRefreshTaskRequest(identifier: task)
        request.earliestBeginDate = Date(timeIntervalSinceNow: 30 * 60)
        try? BGTaskScheduler.shared.submit(request)
    }

    private func run(_ task: BGTask) {
        Self.schedule()
        task.expirationHandler = { [source] in try? source.endRun() }
        task.setTaskCompleted(success: (try? source.runFor(milliseconds: Self.runMs)) != nil)
    }
}

// iOS ends an app that still holds background time when that expires. A write that is cut short
// loses nothing that was confirmed. Use it only on the main queue.
private final class ExtraTime {
    private var task = UIBackgroundTaskIdentifier.invalid

    init() {
        task = UIApplication.shared.beginBackgroundTask(expirationHandler: { self.end() })
    }

    func end() {
        if task != .invalid { UIApplication.shared.endBackgroundTask(task) }
        task = .invalid
    }
}
