@_exported import Foundation

public class UIApplication {
    public static let shared = UIApplication()
    public static let didBecomeActiveNotification = Notification.Name("active")
    public static let didEnterBackgroundNotification = Notification.Name("background")

    public func beginBackgroundTask() -> Int { 0 }
    public func endBackgroundTask(_ task: Int) {}
}

extension URLResourceValues {
    public var isExcludedFromBackup: Bool? {
        get { nil }
        set {}
    }
}
