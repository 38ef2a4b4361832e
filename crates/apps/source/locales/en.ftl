## Buttons and headings

back = Back
lock = Lock
unlock = Unlock
cancel = Cancel
language = Language
failure = That didn't work

## Getting in

welcome = Tell a newsroom something, without saying who you are.
cover = This phone sends packets all the time, and they look the same whether or not you write. Anyone who watches can see that you have Lanternwire, but not that you use it.
close = Close
site-cover = Every reader's browser sends packets while this site is open, and they look the same whether or not you write. Anyone who watches the network sees only a reader.
site-sees = This site, and any script on it, can tell that you opened these screens and for how long. It can't read them, unless it has changed this program. Don't use a work device, or an account on this site.
site-storage = Your conversations are kept only in this browser. A private window loses them when it closes, and so does clearing this site's data. Some browsers do that after a week without a visit. After sending, stay on this site until your message is stored, and write down its restore phrase so that you can still get replies.
begin = Get a new passphrase
enter-words = Or enter your six words
unlock-advice = If this page ever locks while you write, unlock it before you stop the program, to see that your text was sent or kept.
passphrase = Your passphrase
passphrase-advice = Once you have typed them below, these six words are the only way back to your messages. Nobody can reset them.
passphrase-confirm = Type them, to be sure that you have them
passphrase-erases = This erases any messages kept here under an earlier passphrase.
passphrase-use = Use this passphrase
passphrase-differs = Those are not the words above; try again.
passphrase-void = Those new words were never put to use, and open nothing; get a new passphrase.
wipe = Wipe this phone
wipe-advice = This erases any messages on this phone for good, and stops those not yet sent. Afterwards the phone looks like one that was never used.
wipe-now = Wipe now
wiped = This phone is wiped.

## The phone as a whole

connecting = Connecting to { $name }…
will-wait = Messages will wait.
at-risk = Until that is put right, what you write or receive is lost if the program stops.
proxy = This phone connects only through { $name }.
vault-full = The vault is full, so replies are waiting at the newsroom. Open a conversation, and clear its old messages or delete it.
outbox-full = As many messages are on their way as this phone can hold. You can send again when one is stored.
may-lack-changes = Part of this phone's disk can't be read. Changes from the last three minutes before the program stopped may be missing.
drafts-unsaved = The vault has no room for a draft, so it is kept only until the program stops.
mailbox-down = The mailbox of { $name } is not answering. Messages and replies will wait, and the phone will keep trying.

## The list of conversations

home = Your messages
write = Write to a newsroom
nothing-yet = You haven't written to anyone yet.
conversation = { $name }, no. { $number }
badge-draft = draft
badge-not-kept = not kept
badge-unchecked = not checked yet
badge-new-reply = new reply
returned = Lost if the program stops

## What has become of a message

state-queued = queued
state-accepted = accepted
state-stored = stored at the newsroom
state-stored-short = stored
state-read = read
state-failed = failed
state-expired = expired, no receipt
state-in-doubt = in doubt
state-reply = reply
expired-advice = The newsroom's mailbox keeps it no longer, and no word has come that it was opened. If it still matters, send it again.
in-doubt-advice = The phone can't tell whether the newsroom has it, and can't send it any more. If it still matters, send it again.
failed-advice = The newsroom never confirmed any of it, and the phone can't send it any more. Send it again.
will-resend = It will be sent again.

## Writing

new-tip = New tip
newsroom = Newsroom
choose = Choose one
unreachable = (not reachable yet)
recipient-advice = Only the staff behind that name are shown this conversation, unless they share it. The newsroom’s administrators can still get at it.
written-to = To { $name }
your-tip = Your tip
tip-advice = Only that newsroom can read it. Leave out details that only you could know.
length = Length
long-text = A text of over { $count } bytes hides among fewer phones, if someone both watches the network and has broken into the newsroom's mailbox. A shorter one is safer.
send = Send
also-unfinished = Also unfinished
one-too-many = This phone has all the drafts that it can keep. A further text can be sent, but not kept for later until you send or empty one of them.
no-scripts = Scripts are off, so your text is kept only when you press one of this page's buttons. The browser's Back and Reload lose it.
keep-text = Keep my text
draft-kept = Your draft is kept.
draft-not-kept = Your latest text was not kept.
draft-no-room = The vault has no room for your latest text, so it lasts only until the program stops; send it, copy it or make room.
unsent = That was not sent, and is kept as a draft.
unsent-no-room = There is no room for that while an earlier message is on its way; wait until it is read, and then clear old messages.
unsent-drafts = Other drafts take up the vault's room. Send, shorten or empty one of them first.
unsent-spent = That form's draft had been sent or deleted already, so nothing was sent now; anything that you have added is kept as a draft.
unsent-locked = The page had locked, so nothing was sent.
unsent-unkept = That text was neither sent nor kept.
unsent-wiped = That page was from before a wipe, so its text was not kept.
unsent-huge = That text is far too long, and was neither sent nor kept.
still-in-form = It is still in its box, so copy it or shorten it.
saving = This is being saved, which can take a minute or two for a long text or a picture; keep the program running.
sent = Your last message is on its way, and is in the list of your conversations.
sent-already = That text has been sent already.
bad-form = That form was not understood; try again.
no-page = There is no such page.

## Pictures and larger files

picture = Picture
picture-add = Add a picture
picture-advice = This phone makes a small new picture from yours, without its place, date, camera or file name. For a document, photograph one page at a time, and fill the frame with it.
picture-file = A photograph or a screenshot
picture-preview = Show what would be sent
picture-enlarge = Show the picture at full size
picture-result = This is just what the newsroom will see. Tap it to check that it can be read. If the page locks before you send it, you must add it again.
picture-wait = It takes { $size } KiB, and about { $count } min to send while this program runs.
picture-risk = What a picture shows can identify you: a name, a watermark, a reflection or a room. It also hides among far fewer phones than a short text, if someone both watches the network and has broken into the newsroom's mailbox. Typing out what matters is safer.
picture-dropped = The page locked before your picture was sent, and did not keep it; add it again.
picture-gone = That screen's picture is no longer attached; add it again if you want to send it.
picture-remove = Remove the picture
unsent-picture = Nothing was sent, because the picture on that screen is no longer attached; look again.
hand-over = Larger files
hand-over-words = Larger files must go another way. { $name } says:
hand-over-none = Larger files must go another way. Ask { $name } how, in this conversation.
hand-over-advice = Give this code with the files, so that the newsroom knows that they are from you. It opens nothing.
hand-over-risk = Lanternwire doesn't protect that other way, or clean those files. If it shows who you are, the code ties you to this conversation.

## A conversation

write-again = Write again
new-reply = New reply
seen = I have read these replies
leave-running = The message leaves whenever this program runs, locked or not. If you stop it, the rest goes after the next start.
look = Look for replies
looking = Looking for replies…
not-looked = The newsroom's mailbox has not said yet whether a reply is waiting.
not-looked-advice = Keep this open, or press Look for replies.
rationed = This phone has stopped looking for this newsroom's replies by itself, for some hours. You can still press Look for replies, but each look makes you a little easier to pick out, for someone who both watches the network and has broken into the newsroom's mailbox.
long-reply = A long reply is waiting
long-reply-advice = Fetching it takes about { $count } min with this open.
long-reply-risk = It also makes you much easier to pick out, for someone who both watches the network and has broken into the newsroom's mailbox. You can ask for a shorter one instead.
long-reply-fetch = Fetch the long reply
awaits-desk = Replies will come once the newsroom has opened its desk and learnt of this phone. Look again later.
changed = The conversation has changed since you were asked; look again.
clear = Clear old messages
clear-heading = Clear old messages of no. { $number }
clear-advice = This erases, from this phone and for good, your messages that { $name } has read, and the replies that you have seen. You can go on writing, and new replies will come.
clear-now = Clear them
cleared = The old messages are erased.
cleared-some = The old messages are erased, but for those that are unread.
cleared-none = Nothing was erased; wait until your message is read, or delete the conversation.
cleared-nothing-old = There was nothing old to erase.
delete = Delete
delete-advice = This erases your conversation with { $name }, no. { $number } from this phone for good: { $count ->
        [one] { $count } message
       *[other] { $count } messages
    }{ $drafts ->
        [0] { "" }
       *[other] { " " }and a draft
    }. You will get no more replies. The newsroom keeps what it has.
delete-leaving = A message is still leaving. If you delete it now, the newsroom may never get it.
delete-unseen = It has a reply that you have not seen.
delete-now = Delete for good
deleted = The conversation is deleted.

## Restore phrases

phrase = Restore phrase
phrase-risk = Anyone who sees a restore phrase can read this conversation's replies, and write as you.
phrase-confirm = Enter your six words again
phrase-show = Show the restore phrase
phrase-advice = With these words you can carry on this conversation from another phone.
phrase-warning = So can anyone who finds them. Write them down only if you need to.
restore = Restore
restore-link = Restore a conversation
restore-words = The conversation's 15 words
restore-advice = Replies that have not expired will come again. What you wrote will not.
restore-held = This phone has that conversation already, so nothing comes again; to fetch replies that you have cleared, delete it first and then restore it.

## Receipts

receipts = Receipts
receipts-advice = Each relay signed for your last packet, and this phone can fetch and check their receipts.
receipts-risk = Anyone who watches this phone will see it ask about one batch, which a phone that never wrote doesn't do.
receipts-fetch = Fetch the receipts
receipts-hop = Hop
receipts-relay = Relay
receipts-receipt = Receipt
receipts-in = In
receipts-out = Out
receipts-batch = Your last packet went in { $name }. This phone checked each signature.

## For the page's script, which puts in the numbers. These can have no plural forms.

script-length = { $bytes } of { $most } bytes · about { $time } to send
script-seconds = { $count } s
script-minutes = { $count } min
script-too-long = Too long by { $size }. Send it in parts.
script-no-room = The vault has room to send only { $size } now. Clear old messages once they are read.
script-no-room-drafts = { unsent-drafts }
script-no-room-picture = The vault has no room for this picture until an earlier message has been read.
script-deleted = This conversation has been deleted.

## What the library reports, and vaults hold, in English. The English must match it to the letter.

said-wrong-passphrase = That passphrase opens nothing on this phone; check it and try again.
said-bad-phrase = That is not a restore phrase for this network; check its 15 words and their order.
said-locked = The vault is locked; unlock it first.
said-full = The vault has no room for that; empty a draft, clear a conversation's old messages, or delete one.
said-drafts = This phone has { $a } drafts, which is the limit; send or empty one first.
said-damaged = The vault's file is damaged, and has been left as it is; put back a copy of it if you have one, or else get a new passphrase and use your restore phrases.
said-unreadable = That passphrase opens nothing here, but part of this phone's disk can't be read; check the passphrase, and try again after restarting the device.
said-not-wiped = The phone is NOT wiped: { $a }.
said-not-kept = That is not on the disk, and is undone if the program stops: { $a }.
said-sent-not-kept = The message is on its way, but is not on the disk, so keep the program running until it is stored, and don't send it again: { $a }.
said-cannot-send = Nothing can be sent, since { $a }.
said-disk = The disk failed on { $a }; check its free space and permissions.
said-other-network = This vault was made under another genesis, whose newsrooms are not these; put that genesis back, or make a new phone for this one.
said-empty = The message is empty; write something first.
said-too-long = The message takes { $a } bytes and the limit is { $b }; send it in several parts.
said-no-picture = That file is not a picture; choose a JPEG, PNG, WebP, GIF or BMP.
said-picture-format = That file is in the { $a } format; save it as a JPEG or PNG, or take a screenshot of it.
said-picture-damaged = That picture is damaged or incomplete; copy it again, or take a screenshot of it.
said-picture-large = That file is over { $a } MiB; crop the picture, or save a smaller copy.
said-picture-pixels = That picture has over { $a } million pixels; crop it, or save a smaller copy.
said-threads = This phone has { $a } conversations, which is the limit; delete one first.
said-no-recipient = The newsroom doesn't list that reporter or team, so nothing was sent; choose again.
said-no-newsroom = There is no such newsroom; list the newsrooms and pick one.
said-no-thread = There is no such conversation.
said-no-key = The newsroom's current key has not been fetched yet; try again shortly.
said-closed = The newsroom has closed, and takes no more messages.
said-lapsed = The newsroom's key has lapsed, so it can't be written to until it publishes another.
said-offline = This device is offline. Connect it to the internet.
said-nameless = The servers' names can't be looked up. This device may be offline, or this network may block them.
said-blocked = Lanternwire's servers can't be reached. This network may block their ports or want you to sign in, or Lanternwire may have an outage. Try another network.
said-portal = This network answers in the servers' place, as a Wi-Fi sign-in page does. Open any website to sign in, or try another network.
said-silent = Connections open, but nothing answers. Lanternwire may have an outage, or a proxy or a Wi-Fi sign-in page may be in the way.
said-outage = Lanternwire has an outage: its servers can be reached, but they are not carrying messages. Nothing is wrong with this device.
said-outdated = Lanternwire's servers run a newer version than this one. Upgrade this program, from where you first got it. It keeps your messages.
said-keys-expired = By this device's date, the servers' keys have expired, so nothing is sent. Check the date. If it is right, try another network.
said-servers-outdated = Lanternwire's servers run an older version than this one, and the coalition has yet to upgrade them. Nothing is wrong with this device.
said-no-proxy = The proxy can't be reached, and nothing is sent without it. Check that it is running, its address, and whether it is a SOCKS5 or an HTTP proxy.
said-proxy-login = The proxy wants another user name or password. Give them in its address, as in { $a }.
said-proxy-blocked = The proxy doesn't connect to Lanternwire's servers. It may allow only some ports, or be offline itself, or Lanternwire may have an outage. Try another proxy, or Tor with a bridge.
said-proxy-is-socks = The proxy answers as Tor's SOCKS port does. Write { $a } before its address, as in { $b }.
said-cleared = You have cleared its text.
said-late = It was delayed, and came after a reply that the newsroom wrote later.
said-unsealed = It waits for the newsroom's current key, and can be sealed to that only while unlocked.
said-crowded-out = It waits for room behind other messages. If the program stops first, it leaves after the next unlock.
said-resting = It has gone four times, and the newsroom may still not have all of it. It goes again if you unlock in a week.
said-closed-unread = The newsroom has closed, and may never read it.
said-orphaned = The newsroom is no longer listed as it was, and may never read it. Send it again as a new tip.
said-stranded = The newsroom has changed its desk, which may be unable to open it.
said-slice-failed = The newsroom's mailbox did not answer.
said-packet-damaged = A packet was damaged after relay { $a } of its cascade.
said-unexplained = No answer came, and no witness could be asked why.
said-delivered = All five relays signed for the packet, and so did the newsroom's mailbox.
said-returned = The entry says that the batch came back, and shows nothing of this packet.
said-arrived = The batch reached the mailboxes, but its answers didn't come back.
said-arrived-partly = The batch reached some of the mailboxes, and its answers didn't come back.
said-doubled = Relay { $a } signed twice for the batch, across a restart.
said-stalled-link = The batch stopped between relays { $a } and { $b }.
said-stalled-relay = The batch stopped at relay { $a }.
said-stalled-slice = The packet stopped between relay { $a } and the mailbox.
said-batch = round { $a } of cascade { $b } in epoch { $c }
said-batch-part = part { $a } of round { $b } of cascade { $c } in epoch { $d }
said-trace-none = This phone holds no packet of this conversation that can be traced.
said-trace-offline = The phone is not connected; try again when it is.
said-trace-called-off = It was called off by a lock or a deletion.
said-trace-gone = No relay or witness gave a record of that batch; they keep one for a few hours.
