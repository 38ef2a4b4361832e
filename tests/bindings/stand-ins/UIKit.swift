@_exported import Foundation

public struct UIBackgroundTaskIdentifier: Equatable {
    public static let invalid = UIBackgroundTaskIdentifier()
}

public class UIApplication {
    public static let shared = UIApplication()
    public static let didBecomeActiveNotification = Notification.Name("active")
    public static let didEnterBackgroundNotification = Notification.Name("background")

    public func beginBackgroundTask(expirationHandler: @escaping () -> Void) -> UIBackgroundTaskIdentifier { .invalid }
    public func endBackgroundTask(_ task: UIBackgroundTaskIdentifier) {}
}

extension URLResourceValues {
    public var isExcludedFromBackup: Bool? {
        get { nil }
        set {}
    }
}
