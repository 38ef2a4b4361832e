import Foundation

public class BGTask {
    public var expirationHandler: (() -> Void)?

    public func setTaskCompleted(success: Bool) {}
}

public class BGAppRefreshTaskRequest {
    public var earliestBeginDate: Date?

    public init(identifier: String) {}
}

public class BGTaskScheduler {
    public static let shared = BGTaskScheduler()

    public func register(
        forTaskWithIdentifier: String, using: DispatchQueue?, launchHandler: @escaping (BGTask) -> Void
    ) {}
    public func submit(_ request: BGAppRefreshTaskRequest) throws {}
}
